# From the root of the repository: docker build -f deploy/Dockerfile -t epochsink:0.6.0 .
FROM eclipse-temurin:17-jdk AS build
WORKDIR /source
COPY . .
RUN ./epochsink --version

FROM eclipse-temurin:17-jre
COPY --from=build /source/dist/target/server/epochsink /opt/epochsink
RUN install -d -o 10001 -g 10001 /var/lib/epochsink
ENV PATH=/opt/epochsink/bin:$PATH \
    EPOCHSINK_CACHE_DIRECTORY=/var/lib/epochsink/cache \
    EPOCHSINK_LOG_FORMAT=json
USER 10001:10001
VOLUME /var/lib/epochsink
# Writers and administration, Raft, HTTP.
EXPOSE 7401 7402 7403
ENTRYPOINT ["epochsink"]

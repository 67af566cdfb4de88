package io.epochsink.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Responses that the S3 API documents and that the simulator does not produce, from a scripted server. */
class S3ResponsesTest {
    private static final String LOCATION = "s3://bucket/key";
    private static final byte[] CONTENT = {'a', 'b', 'c'};
    private static final String CONTENT_MD5 = "kAFQmDzST7DWlj99KOF/cg==";
    private static final Reply EMPTY_REPLY = new Reply(200, "");

    private volatile String lastRequestBody = "";

    /** A reply of the store has an ETag header, and one of a gateway has none. */
    private record Reply(int status, String body, boolean hasEntityTag) {
        Reply(int status, String body) {
            this(status, body, true);
        }
    }

    private final List<HttpExchange> requests = new CopyOnWriteArrayList<>();
    private HttpServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @ParameterizedTest
    @CsvSource({"PUT, ''", "HEAD, ''", "GET, ''", "LIST, ''", "PUT, <html/>", "GET, <html/>", "LIST, <html/>"})
    void status200OfAGatewayIsAnError(String operation, String body) {
        try (ObjectStorage storage = createStorage(Map.of(), request -> new Reply(200, body, false))) {
            Map<String, ThrowingCallable> calls = Map.of(
                    "PUT", () -> storage.putObject(LOCATION, CONTENT),
                    "HEAD", () -> storage.getObjectSize(LOCATION),
                    "GET", () -> storage.getObject(LOCATION),
                    "LIST", () -> storage.listObjects(LOCATION).hasNext());
            assertThatThrownBy(calls.get(operation))
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("not from S3");
        }
    }

    @ParameterizedTest
    @CsvSource({"''", "<NextContinuationToken/>"})
    void truncatedListingWithoutATokenIsAnError(String token) {
        String body = "<ListBucketResult><IsTruncated>true</IsTruncated>" + token + "</ListBucketResult>";
        try (ObjectStorage storage = createStorage(Map.of(), request -> new Reply(200, body, false))) {
            assertThatThrownBy(() -> storage.listObjects(LOCATION).hasNext())
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("NextContinuationToken");
        }
    }

    @Test
    void listingOmitsDirectoryObjects() {
        String body = "<ListBucketResult><IsTruncated>false</IsTruncated>"
                + "<Contents><Key>key/</Key><Size>0</Size><LastModified>2026-10-01T00:00:00Z</LastModified></Contents>"
                + "<Contents><Key>key/a</Key><Size>0</Size><LastModified>2026-10-01T00:00:00Z</LastModified></Contents>"
                + "</ListBucketResult>";
        try (ObjectStorage storage = createStorage(Map.of(), request -> new Reply(200, body, false))) {
            assertThat(storage.listObjects(LOCATION + "/"))
                    .toIterable()
                    .map(StoredObject::location)
                    .containsExactly(LOCATION + "/a");
        }
    }

    @ParameterizedTest
    @CsvSource({"0, ''", "1, ''", "2, ''", "2, <html/>"})
    void status200OfAGatewayFailsAMultipartUpload(int failedRequestIndex, String body) {
        List<String> storeBodies = List.of(
                "<InitiateMultipartUploadResult><UploadId>7</UploadId></InitiateMultipartUploadResult>",
                "",
                "<CompleteMultipartUploadResult><ETag>1</ETag></CompleteMultipartUploadResult>",
                "");
        Function<HttpExchange, Reply> script = request -> requests.size() - 1 == failedRequestIndex
                ? new Reply(200, body, false)
                : new Reply(200, storeBodies.get(requests.size() - 1));
        try (ObjectStorage storage = createStorage(Map.of(), script)) {
            assertThatThrownBy(() -> {
                        try (ObjectUpload upload = storage.startUpload(LOCATION)) {
                            upload.writePart(CONTENT);
                            upload.completeUpload();
                        }
                    })
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("not from S3");
        }
    }

    @ParameterizedTest
    @CsvSource({"404, no route", "404, <Error><Code>NoSuchBucket</Code></Error>", "206, a"})
    void status404OfAHeadRequestDoesNotProveThatAnObjectIsMissing(int getStatus, String getBody) {
        Function<HttpExchange, Reply> script = request ->
                request.getRequestMethod().equals("HEAD") ? new Reply(404, "", false) : new Reply(getStatus, getBody);
        try (ObjectStorage storage = createStorage(Map.of(), script)) {
            assertThatThrownBy(() -> storage.getObjectSize(LOCATION)).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void completionWithStatus200AndAnErrorBodyFailsAndAbortsTheUpload() {
        Function<HttpExchange, Reply> script = request -> {
            if (!request.getRequestMethod().equals("POST")) {
                return EMPTY_REPLY;
            }
            return request.getRequestURI().getQuery().equals("uploads")
                    ? new Reply(
                            200,
                            "<InitiateMultipartUploadResult><UploadId>7</UploadId></InitiateMultipartUploadResult>")
                    : new Reply(200, "  " + formatError("InternalError"));
        };
        try (ObjectStorage storage = createStorage(Map.of(), script);
                ObjectUpload upload = storage.startUpload(LOCATION)) {
            upload.writePart(CONTENT);
            assertThatThrownBy(upload::completeUpload).isInstanceOf(UncheckedIOException.class);
        }
        assertThat(requests.get(requests.size() - 1).getRequestMethod()).isEqualTo("DELETE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "POST", "PUT"})
    void partsHaveCrc32UnlessTheStoreRefusesIt(String refusingMethod) {
        Function<HttpExchange, Reply> script = request -> {
            String partChecksum = getHeader(request, "x-amz-checksum-crc32");
            if (request.getRequestMethod().equals(refusingMethod)
                    && (partChecksum != null || getHeader(request, "x-amz-checksum-algorithm") != null)) {
                return new Reply(501, formatError("NotImplemented"));
            }
            if (partChecksum != null) {
                request.getResponseHeaders().set("x-amz-checksum-crc32", partChecksum);
            }
            return request.getRequestMethod().equals("PUT")
                    ? EMPTY_REPLY
                    : new Reply(200, "<Result><UploadId>7</UploadId><ETag>1</ETag></Result>");
        };
        try (ObjectStorage storage = createStorage(Map.of(), script);
                ObjectUpload upload = storage.startUpload(LOCATION)) {
            upload.writePart(CONTENT);
            upload.completeUpload();
        }

        boolean hasCrc32 = refusingMethod.equals("none");
        HttpExchange part = requests.get(requests.size() - 2);
        assertThat(requests).hasSize(hasCrc32 ? 3 : 4);
        assertThat(getHeader(requests.get(0), "x-amz-checksum-algorithm")).isEqualTo("CRC32");
        assertThat(getHeader(part, "x-amz-checksum-crc32")).isEqualTo(hasCrc32 ? "NSRBwg==" : null);
        assertThat(getHeader(part, "content-md5")).isEqualTo(hasCrc32 ? null : CONTENT_MD5);
        assertThat(lastRequestBody.contains("<ChecksumCRC32>NSRBwg==</ChecksumCRC32>"))
                .isEqualTo(hasCrc32);
    }

    @Test
    void errorOfOneKeyFailsADeletionWithStatus200() {
        String body = "<DeleteResult><Error><Key>key</Key><Code>AccessDenied</Code></Error></DeleteResult>";
        try (ObjectStorage storage = createStorage(Map.of(), request -> new Reply(200, body))) {
            assertThatThrownBy(() -> storage.deleteObjects(List.of(LOCATION, LOCATION + "2")))
                    .hasMessageContaining("AccessDenied");
        }
    }

    @Test
    void throttledKeyIsDeletedAgain() {
        String throttled = "<DeleteResult><Error><Key>key</Key><Code>SlowDown</Code></Error></DeleteResult>";
        try (ObjectStorage storage = createStorage(
                Map.of(), request -> new Reply(200, requests.size() < 3 ? throttled : "<DeleteResult/>"))) {
            storage.deleteObjects(List.of(LOCATION, LOCATION + "2"));
        }
        assertThat(requests).hasSize(3);
        assertThat(Integer.parseInt(getHeader(requests.get(1), "content-length")))
                .isLessThan(Integer.parseInt(getHeader(requests.get(0), "content-length")));
    }

    @Test
    void forbiddenObjectIsNotReportedAsMissing() {
        try (ObjectStorage storage = createStorage(Map.of(), request -> new Reply(403, ""))) {
            assertThatThrownBy(() -> storage.getObjectSize(LOCATION))
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("s3:ListBucket");
        }
    }

    @Test
    void truncatedListingIsAnErrorAndNotAShortList() {
        String body = "<ListBucketResult><Contents><Key>key</Key><Size>1</Size></Contents><Cont";
        try (ObjectStorage storage = createStorage(Map.of(), request -> new Reply(200, body))) {
            assertThatThrownBy(() -> storage.listObjects(LOCATION).hasNext()).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void followsARegionRedirectIfThatIsEnabled() {
        Function<HttpExchange, Reply> script = request -> {
            request.getResponseHeaders().add("x-amz-bucket-region", "eu-west-1");
            return getHeader(request, "authorization").contains("/eu-west-1/")
                    ? EMPTY_REPLY
                    : new Reply(301, formatError("PermanentRedirect"));
        };
        try (ObjectStorage storage = createStorage(Map.of("s3.cross-region-access-enabled", "true"), script)) {
            storage.putObject(LOCATION, CONTENT);
        }
        assertThat(getHeader(requests.get(requests.size() - 1), "authorization"))
                .contains("/eu-west-1/");
    }

    @ParameterizedTest
    @ValueSource(strings = {"client.assume-role.arn", "s3.role-arn"})
    @Timeout(60)
    void signsWithAnAssumedRoleAndRenewsIt(String roleProperty) {
        AtomicInteger sessionCount = new AtomicInteger();
        Function<HttpExchange, Reply> script =
                request -> request.getRequestMethod().equals("PUT")
                        ? EMPTY_REPLY
                        : new Reply(200, """
                <AssumeRoleResponse><AssumeRoleResult><Credentials><AccessKeyId>role-%d</AccessKeyId>
                <SecretAccessKey>secret</SecretAccessKey><SessionToken>token</SessionToken>
                <Expiration>%s</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>
                """.formatted(
                                sessionCount.incrementAndGet(), Instant.now().plusSeconds(62)));
        Map<String, String> properties = Map.of(
                roleProperty,
                "arn:aws:iam::123456789012:role/writer",
                "client.assume-role.endpoint",
                "http://127.0.0.1:" + server.getAddress().getPort());
        try (ObjectStorage storage = createStorage(properties, script)) {
            do {
                storage.putObject(LOCATION, CONTENT);
            } while (requests.stream()
                    .noneMatch(request -> getHeader(request, "authorization").contains("=role-2/")));
        }
        assertThat(getHeader(requests.get(0), "authorization")).contains("Credential=id/", "/sts/");
        assertThat(getHeader(requests.get(1), "authorization")).contains("Credential=role-1/", "/s3/");
        assertThat(getHeader(requests.get(1), "x-amz-security-token")).isEqualTo("token");
    }

    @Test
    void refusesADirectoryBucket() {
        assertThatThrownBy(() -> S3Location.parseLocation("s3://parcels--use1-az4--x-s3/key"))
                .hasMessageContaining("directory bucket");
    }

    private ObjectStorage createStorage(Map<String, String> extraProperties, Function<HttpExchange, Reply> script) {
        server.createContext("/", exchange -> {
            lastRequestBody = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            requests.add(exchange);
            Reply reply = script.apply(exchange);
            byte[] body = reply.body().getBytes(UTF_8);
            if (reply.hasEntityTag()) {
                exchange.getResponseHeaders().set("ETag", "\"1\"");
            }
            if (body.length == 0) {
                exchange.getResponseHeaders().set("Content-Length", "0");
            }
            exchange.sendResponseHeaders(reply.status(), body.length == 0 ? -1 : body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        return S3RequestsTest.createStorage(
                "http://127.0.0.1:" + server.getAddress().getPort(), extraProperties);
    }

    private static String getHeader(HttpExchange request, String name) {
        return request.getRequestHeaders().getFirst(name);
    }

    private static String formatError(String code) {
        return "<Error><Code>" + code + "</Code></Error>";
    }
}

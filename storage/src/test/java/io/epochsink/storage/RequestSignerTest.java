package io.epochsink.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochsink.storage.S3Settings.AccessKeys;
import java.net.URI;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.AlphaChars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.AwsSessionCredentialsIdentity;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

class RequestSignerTest {
    private static final String HOST = "bucket.example";

    /** Shared between tries, so that a stale derived key would show. */
    private final RequestSigner signer = new RequestSigner("eu-west-1");

    @Property(tries = 300)
    void signsAsTheSdkDoes(
            @ForAll String key,
            @ForAll @AlphaChars @StringLength(min = 1, max = 1) String secret,
            @ForAll boolean hasToken,
            @ForAll @IntRange(max = 200_000) int seconds) {
        Instant now = Instant.parse("2027-01-01T00:00:00Z").plusSeconds(seconds);
        String path = "/" + RequestSigner.encodePath(key);
        assertThat(path).isEqualTo("/" + SdkHttpUtils.urlEncodeIgnoreSlashes(key));
        SortedMap<String, String> headers = new TreeMap<>(Map.of("host", HOST, "x-amz-acl", "private"));
        signer.signRequest("PUT", path, headers, new AccessKeys("id", secret, hasToken ? "token" : null), now);

        SdkHttpRequest expected = AwsV4HttpSigner.create()
                .sign(request -> request.identity(
                                hasToken
                                        ? AwsSessionCredentialsIdentity.create("id", secret, "token")
                                        : AwsCredentialsIdentity.create("id", secret))
                        .request(SdkHttpRequest.builder()
                                .method(SdkHttpMethod.PUT)
                                .uri(URI.create("https://" + HOST + path))
                                .putHeader("x-amz-acl", "private")
                                .build())
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                        .putProperty(AwsV4HttpSigner.REGION_NAME, "eu-west-1")
                        .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                        .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                        .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(now, ZoneOffset.UTC)))
                .request();
        assertThat(expected.firstMatchingHeader("Authorization")).hasValue(headers.get("authorization"));
    }
}

package io.epochsink.storage;

import io.epochsink.storage.S3Settings.AccessKeys;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** AWS Signature Version 4 for S3 requests that have no query string and an unsigned payload. It is thread-safe. */
final class RequestSigner {
    private static final String ALGORITHM = "AWS4-HMAC-SHA256";
    private static final String MAC_ALGORITHM = "HmacSHA256";
    private static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final int DATE_LENGTH = 8;

    private final String region;
    private volatile @Nullable DerivedKey derivedKey;
    private volatile @Nullable FormattedTime formattedTime;

    private record FormattedTime(long epochSecond, String text) {}

    /** {@code mac} and {@code digest} are only ever cloned, which is cheaper than a provider lookup. */
    private record DerivedKey(AccessKeys keys, String date, String scope, Mac mac, MessageDigest digest) {}

    RequestSigner(String region) {
        this.region = region;
    }

    /** Percent-encodes every byte of a key but the unreserved characters and the slash. */
    static String encodePath(String key) {
        StringBuilder path = new StringBuilder(key.length());
        for (byte next : key.getBytes(StandardCharsets.UTF_8)) {
            // The range from '-' to '9' holds the dot, the slash and the digits.
            if ((next >= '-' && next <= '9')
                    || (next >= 'a' && next <= 'z')
                    || (next >= 'A' && next <= 'Z')
                    || next == '_'
                    || next == '~') {
                path.append((char) next);
            } else {
                path.append('%').append(HexFormat.of().withUpperCase().toHexDigits(next));
            }
        }
        return path.toString();
    }

    /** Signs all of {@code headers}, whose names are in lower case, and adds the headers of the signature. */
    void signRequest(String method, String path, SortedMap<String, String> headers, AccessKeys keys, Instant now) {
        String time = formatTime(now);
        headers.put("x-amz-date", time);
        headers.put("x-amz-content-sha256", UNSIGNED_PAYLOAD);
        if (keys.sessionToken() != null) {
            headers.put("x-amz-security-token", keys.sessionToken());
        }
        String headerNames = String.join(";", headers.keySet());
        StringBuilder request =
                new StringBuilder(512).append(method).append('\n').append(path).append("\n\n");
        for (Map.Entry<String, String> header : headers.entrySet()) {
            request.append(header.getKey())
                    .append(':')
                    .append(header.getValue())
                    .append('\n');
        }
        request.append('\n').append(headerNames).append('\n').append(UNSIGNED_PAYLOAD);
        try {
            DerivedKey key = getDerivedKey(keys, time.substring(0, DATE_LENGTH));
            byte[] requestHash = ((MessageDigest) key.digest().clone()).digest(encodeText(request.toString()));
            String stringToSign = String.join(
                    "\n", ALGORITHM, time, key.scope(), HexFormat.of().formatHex(requestHash));
            byte[] signature = ((Mac) key.mac().clone()).doFinal(encodeText(stringToSign));
            headers.put(
                    "authorization",
                    ALGORITHM + " Credential=" + keys.accessKeyId() + "/" + key.scope() + ", SignedHeaders="
                            + headerNames + ", Signature=" + HexFormat.of().formatHex(signature));
        } catch (GeneralSecurityException | CloneNotSupportedException e) {
            throw new IllegalStateException(
                    "Cannot sign with this JVM's " + MAC_ALGORITHM + "; set " + S3Settings.DIRECT_REQUESTS + "=false",
                    e);
        }
    }

    /** Formatting is a quarter of the cost of a signature, and the requests of an epoch share their second. */
    private String formatTime(Instant now) {
        FormattedTime time = formattedTime;
        if (time == null || time.epochSecond() != now.getEpochSecond()) {
            time = new FormattedTime(now.getEpochSecond(), TIME_FORMAT.format(now));
            formattedTime = time;
        }
        return time.text();
    }

    private DerivedKey getDerivedKey(AccessKeys keys, String date) throws GeneralSecurityException {
        DerivedKey key = derivedKey;
        if (key == null || !key.date().equals(date) || !key.keys().equals(keys)) {
            String[] scope = {date, region, "s3", "aws4_request"};
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(encodeText("AWS4" + keys.secretAccessKey()), MAC_ALGORITHM));
            for (String part : scope) {
                mac.init(new SecretKeySpec(mac.doFinal(encodeText(part)), MAC_ALGORITHM));
            }
            key = new DerivedKey(keys, date, String.join("/", scope), mac, MessageDigest.getInstance("SHA-256"));
            derivedKey = key;
        }
        return key;
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}

package io.epochsink.storage;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import java.util.Base64;
import java.util.List;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The CRC-32 header of an upload. A store that refuses it gets Content-MD5, which is slower. */
final class S3Checksums {
    private static final int STATUS_NOT_IMPLEMENTED = 501;
    private static final List<String> TRANSIENT_BAD_REQUEST_CODES =
            List.of("BadDigest", "ExpiredToken", "IncompleteBody", "RequestTimeout");

    private S3Checksums() {}

    /** S3-compatible stores have no common error code for a header that they do not support. */
    static boolean mayRefuseChecksumHeader(S3Exception refusal) {
        return refusal.statusCode() == STATUS_NOT_IMPLEMENTED
                || (refusal.statusCode() == HttpStatusCode.BAD_REQUEST
                        && !TRANSIENT_BAD_REQUEST_CODES.contains(
                                String.valueOf(refusal.awsErrorDetails().errorCode())));
    }

    static String computeCrc32(byte[] content) {
        return Base64.getEncoder()
                .encodeToString(
                        Ints.toByteArray(Hashing.crc32().hashBytes(content).asInt()));
    }
}

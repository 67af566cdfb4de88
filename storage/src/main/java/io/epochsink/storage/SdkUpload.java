package io.epochsink.storage;

import static com.google.common.base.Preconditions.checkState;

import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * An S3 multipart upload. As S3 requires for checksums, it names the algorithm at its creation, numbers its parts consecutively
 * from 1, and repeats at its completion the checksum that the store has returned for each part.
 */
final class SdkUpload implements ObjectUpload {
    private static final Logger LOG = LoggerFactory.getLogger(SdkUpload.class);

    private final S3Client client;
    private final String location;
    private final S3Location target;
    private final String uploadId;
    private final Map<Integer, CompletedPart> partsByNumber = new ConcurrentSkipListMap<>();
    private volatile boolean requiresMd5;
    private int partCount;
    private boolean isCompleted;

    SdkUpload(S3Client client, S3Settings settings, String location) {
        this.client = client;
        this.location = location;
        target = S3Location.parseLocation(location);
        CreateMultipartUploadRequest request = CreateMultipartUploadRequest.builder()
                .bucket(target.bucket())
                .key(target.key())
                .overrideConfiguration(override -> settings.putHeaders().forEach(override::putHeader))
                .build();
        CreateMultipartUploadResponse response = sendRequest(
                "start an upload of",
                () -> client.createMultipartUpload(
                        request.copy(builder -> builder.checksumAlgorithm(ChecksumAlgorithm.CRC32))),
                () -> client.createMultipartUpload(request));
        uploadId = S3Storage.requireField(response.uploadId(), "UploadId", "start an upload of", location);
    }

    @Override
    public void writePart(byte[] content) {
        preparePart(content).run();
    }

    @Override
    public Runnable preparePart(byte[] content) {
        int partNumber = ++partCount;
        return () -> uploadPart(partNumber, content);
    }

    private void uploadPart(int partNumber, byte[] content) {
        UploadPartRequest request = UploadPartRequest.builder()
                .bucket(target.bucket())
                .key(target.key())
                .uploadId(uploadId)
                .partNumber(partNumber)
                .overrideConfiguration(
                        override -> override.apiCallAttemptTimeout(S3Timeouts.getUploadTimeout(content.length)))
                .build();
        UploadPartResponse response = sendRequest(
                "write a part of",
                () -> client.uploadPart(
                        request.copy(builder -> builder.checksumCRC32(S3Checksums.computeCrc32(content))),
                        S3Storage.createBody(content)),
                () -> client.uploadPart(
                        request.copy(builder -> builder.contentMD5(Md5Utils.md5AsBase64(content))),
                        S3Storage.createBody(content)));
        partsByNumber.put(
                partNumber,
                CompletedPart.builder()
                        .partNumber(partNumber)
                        .eTag(S3Storage.requireField(response.eTag(), "ETag", "write a part of", location))
                        .checksumCRC32(response.checksumCRC32())
                        .build());
    }

    private <T> T sendRequest(String action, Supplier<T> callWithCrc32, Supplier<T> callWithMd5) {
        return S3Storage.callService(action, location, () -> {
            if (!requiresMd5) {
                try {
                    return callWithCrc32.get();
                } catch (S3Exception e) {
                    if (!S3Checksums.mayRefuseChecksumHeader(e)) {
                        throw e;
                    }
                }
            }
            T response = callWithMd5.get();
            requiresMd5 = true;
            return response;
        });
    }

    @Override
    public void completeUpload() {
        checkState(
                partsByNumber.size() == partCount,
                "Cannot complete the upload of %s: %s of %s parts are written",
                location,
                partsByNumber.size(),
                partCount);
        CompleteMultipartUploadResponse response = S3Storage.callService(
                "complete the upload of",
                location,
                () -> client.completeMultipartUpload(request -> request.bucket(target.bucket())
                        .key(target.key())
                        .uploadId(uploadId)
                        .multipartUpload(upload -> upload.parts(partsByNumber.values()))));
        // S3 sends status 200 before it knows the result, which only the body has.
        S3Storage.requireField(response.eTag(), "ETag", "complete the upload of", location);
        isCompleted = true;
    }

    @Override
    public void close() {
        if (isCompleted) {
            return;
        }
        try {
            S3Storage.callService(
                    "abort the upload of",
                    location,
                    () -> client.abortMultipartUpload(request ->
                            request.bucket(target.bucket()).key(target.key()).uploadId(uploadId)));
        } catch (UncheckedIOException e) {
            LOG.warn("Parts remain until a lifecycle rule removes them: {}", e.getMessage());
        }
    }
}

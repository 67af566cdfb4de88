package io.epochsink.tablesim.s3;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.epochsink.tablesim.http.Request;
import io.epochsink.tablesim.store.ObjectStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** Decodes the body of an upload, including the aws-chunked encoding, and verifies its MD5 and CRC checksums. */
final class Payload {
    private final Request request;
    private final ByteBuffer input;
    private final List<ByteBuffer> chunks = new ArrayList<>();
    private final Map<String, String> trailers = new HashMap<>();

    private Payload(Request request) {
        this.request = request;
        this.input = ByteBuffer.wrap(request.getBody());
    }

    static List<ByteBuffer> decodeBody(Request request) {
        Payload payload = new Payload(request);
        String decodedLength = request.getHeader("x-amz-decoded-content-length");
        if (decodedLength == null) {
            payload.chunks.add(payload.input);
        } else {
            payload.readChunks(Long.parseLong(decodedLength));
        }
        payload.verifyChecksum("content-md5", () -> ObjectStore.computeMd5(payload.chunks));
        payload.verifyChecksum("x-amz-checksum-crc32", () -> payload.computeCrc(new CRC32()));
        payload.verifyChecksum("x-amz-checksum-crc32c", () -> payload.computeCrc(new CRC32C()));
        return payload.chunks;
    }

    private void readChunks(long expectedSize) {
        for (int size = readChunkSize(); size > 0; size = readChunkSize()) {
            if (size > input.remaining()) {
                throw new S3Error(400, "IncompleteBody", "The body ends within a chunk of " + size + " bytes");
            }
            chunks.add(input.slice(input.position(), size));
            input.position(input.position() + size);
            readLine();
        }
        while (input.hasRemaining()) {
            String[] trailer = readLine().split(":", 2);
            if (trailer.length == 2) {
                trailers.put(trailer[0].toLowerCase(Locale.ROOT), trailer[1].strip());
            }
        }
        long actualSize = ObjectStore.getTotalSize(chunks);
        if (actualSize != expectedSize) {
            throw new S3Error(400, "IncompleteBody", "The body has " + actualSize + " bytes, expected " + expectedSize);
        }
    }

    private int readChunkSize() {
        return Integer.parseInt(readLine().split(";", 2)[0], 16);
    }

    private String readLine() {
        int start = input.position();
        boolean isLineEnd = false;
        while (input.hasRemaining() && !isLineEnd) {
            isLineEnd = input.get() == '\n';
        }
        return new String(request.getBody(), start, input.position() - start, US_ASCII).strip();
    }

    private void verifyChecksum(String header, Supplier<byte[]> checksum) {
        String expected = trailers.containsKey(header) ? trailers.get(header) : request.getHeader(header);
        if (expected != null && !expected.equals(Base64.getEncoder().encodeToString(checksum.get()))) {
            throw new S3Error(400, "BadDigest", "The body does not match " + header + " " + expected);
        }
    }

    private byte[] computeCrc(Checksum checksum) {
        chunks.forEach(chunk -> checksum.update(chunk.duplicate()));
        return ByteBuffer.allocate(Integer.BYTES)
                .putInt((int) checksum.getValue())
                .array();
    }
}

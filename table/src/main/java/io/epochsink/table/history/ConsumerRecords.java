package io.epochsink.table.history;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.epochsink.storage.StoredObject;
import io.epochsink.table.metadata.DamagedFileException;
import io.epochsink.table.metadata.StoredMessages;
import io.epochsink.table.v1.LogConsumer;
import io.epochsink.table.v1.LogSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.iceberg.exceptions.NotFoundException;

/** The consumers of one table. Each is a {@link LogConsumer} with its CRC-32C appended, beside the files of its first snapshot. Methods block. */
public record ConsumerRecords(LogDirectory log) {
    /** Some engines convert names to lower case. */
    private static final Pattern NAME = Pattern.compile("[a-z0-9]+(_[a-z0-9]+)*");

    private static final int MAX_NAME_LENGTH = 64;
    private static final String RECORD_SUFFIX = ".consumer";

    public static boolean isValidName(String name) {
        return name.length() <= MAX_NAME_LENGTH && NAME.matcher(name).matches();
    }

    public Optional<LogConsumer> findConsumer(String name) {
        String location = getRecordLocation(name);
        byte[] content;
        try {
            content = log.storage().getObject(location);
        } catch (NotFoundException e) {
            return Optional.empty();
        }
        byte[] message = Arrays.copyOf(content, Math.max(0, content.length - Integer.BYTES));
        if (!Arrays.equals(content, appendChecksum(message))) {
            throw new DamagedFileException(location, content, "it does not match its checksum");
        }
        return Optional.of(StoredMessages.parseMessage(
                location, ByteString.copyFrom(message), LogConsumer.parser(), LogConsumer::getFormatVersion));
    }

    public List<String> listNames() {
        return listObjects(getDirectory()).stream()
                .filter(location -> location.endsWith(RECORD_SUFFIX))
                .map(location ->
                        location.substring(getDirectory().length(), location.length() - RECORD_SUFFIX.length()))
                .filter(ConsumerRecords::isValidName)
                .toList();
    }

    /** Returns the states whose files orphan removal must keep at {@code unixMillis}. */
    public List<LogSnapshot> listRetainedStates(long unixMillis) {
        return listNames().stream()
                .flatMap(name -> findConsumer(name).stream())
                .filter(consumer -> consumer.getRetainedUntilUnixMs() > unixMillis)
                .map(LogConsumer::getFirstSnapshot)
                .toList();
    }

    public void writeConsumer(String name, LogConsumer consumer) {
        LogConsumer versioned = consumer.toBuilder()
                .setFormatVersion(StoredMessages.FORMAT_VERSION)
                .build();
        log.storage().putObject(getRecordLocation(name), appendChecksum(versioned.toByteArray()));
    }

    /** Returns false if there was no such consumer. */
    public boolean deleteConsumer(String name) {
        String location = getRecordLocation(name);
        checkState(log.storage().allowsDeletion(), "Cannot delete consumer %s: s3.delete-enabled is false", name);
        boolean exists = log.storage().getObjectSize(location).isPresent();
        log.storage().deleteObjects(List.of(location));
        log.storage().deleteObjects(listObjects(getFilePrefix(name)));
        return exists;
    }

    /** Returns the start of the locations of the files of the consumer's first snapshot. */
    public String getFilePrefix(String name) {
        return getDirectory() + name + "/";
    }

    private static byte[] appendChecksum(byte[] message) {
        return Bytes.concat(message, Hashing.crc32c().hashBytes(message).asBytes());
    }

    private List<String> listObjects(String prefix) {
        return Streams.stream(log.storage().listObjects(prefix))
                .map(StoredObject::location)
                .toList();
    }

    private String getRecordLocation(String name) {
        checkArgument(
                isValidName(name),
                "The name is '%s', expected up to %s lower-case letters and digits, with single underscores between them",
                name,
                MAX_NAME_LENGTH);
        return getDirectory() + name + RECORD_SUFFIX;
    }

    private String getDirectory() {
        return log.location() + "/consumers/";
    }
}

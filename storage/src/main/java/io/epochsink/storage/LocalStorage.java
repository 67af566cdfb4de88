package io.epochsink.storage;

import com.google.common.collect.Iterators;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import org.apache.iceberg.exceptions.NotFoundException;

/** A warehouse on a local or shared file system. As in Iceberg, the text after the scheme is a literal path. */
final class LocalStorage implements ObjectStorage {
    @Override
    public void putObject(String location, byte[] content) {
        try (ObjectUpload upload = startUpload(location)) {
            upload.writePart(content);
            upload.completeUpload();
        }
    }

    @Override
    public ObjectUpload startUpload(String location) {
        return new LocalUpload(convertToPath(location));
    }

    @Override
    public byte[] getRange(String location, long offset, int length) {
        try (FileChannel channel = FileChannel.open(convertToPath(location))) {
            ByteBuffer buffer = ByteBuffer.allocate(length);
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, offset + buffer.position()) < 0) {
                    throw new EOFException("the file ends before byte " + (offset + length));
                }
            }
            return buffer.array();
        } catch (NoSuchFileException e) {
            throw new NotFoundException(e, "Cannot read %s: no such object", location);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + location + ": " + e, e);
        }
    }

    @Override
    public byte[] getObject(String location) {
        try {
            return Files.readAllBytes(convertToPath(location));
        } catch (NoSuchFileException e) {
            throw new NotFoundException(e, "Cannot read %s: no such object", location);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + location + ": " + e, e);
        }
    }

    @Override
    public OptionalLong getObjectSize(String location) {
        try {
            return OptionalLong.of(Files.size(convertToPath(location)));
        } catch (NoSuchFileException e) {
            return OptionalLong.empty();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot get the size of " + location + ": " + e, e);
        }
    }

    @Override
    public Iterator<StoredObject> listObjects(String prefix, String startAfter) {
        return Iterators.filter(
                listObjectsAndUploads(prefix, startAfter), object -> !ObjectStorage.isTemporaryFile(object.location()));
    }

    @Override
    public Iterator<StoredObject> listObjectsAndUploads(String prefix, String startAfter) {
        String directoryLocation = prefix.substring(0, prefix.lastIndexOf('/') + 1);
        Path directory = convertToPath(directoryLocation);
        List<StoredObject> objects = new ArrayList<>();
        try {
            Files.walkFileTree(directory, new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult preVisitDirectory(Path child, BasicFileAttributes attributes) {
                    return child.equals(directory)
                                    || (directoryLocation + directory.relativize(child)).startsWith(prefix)
                            ? FileVisitResult.CONTINUE
                            : FileVisitResult.SKIP_SUBTREE;
                }

                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                    String location = directoryLocation + directory.relativize(file);
                    if (location.startsWith(prefix) && location.compareTo(startAfter) > 0) {
                        objects.add(new StoredObject(
                                location,
                                attributes.size(),
                                attributes.lastModifiedTime().toInstant()));
                    }
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                    if (failure instanceof NoSuchFileException) {
                        return FileVisitResult.CONTINUE;
                    }
                    throw failure;
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot list " + prefix + ": " + e, e);
        }
        objects.sort(Comparator.comparing(StoredObject::location));
        return objects.iterator();
    }

    @Override
    public void deleteObjects(Collection<String> locations) {
        for (String location : locations) {
            try {
                Files.deleteIfExists(convertToPath(location));
            } catch (IOException e) {
                throw new UncheckedIOException("Cannot delete " + location + ": " + e, e);
            }
        }
    }

    @Override
    public void close() {}

    private static Path convertToPath(String location) {
        return Path.of(location.startsWith("file:") ? location.substring("file:".length()) : location);
    }
}

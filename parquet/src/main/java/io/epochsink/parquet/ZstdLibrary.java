package io.epochsink.parquet;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads zstd's native library, which is unpacked into the temporary directory. Its classes would do that in their static
 * initializers, and stay unusable for the life of the process if the disk is full at that moment.
 */
public final class ZstdLibrary {
    private static final Logger LOG = LoggerFactory.getLogger(ZstdLibrary.class);

    private ZstdLibrary() {}

    /** Loads the library now, so that a disk that fills later does not stop compression. */
    public static void preloadLibrary() {
        try {
            loadLibrary();
        } catch (IOException error) {
            LOG.warn("{}", error.getMessage());
        }
    }

    /** Must succeed before any class of zstd is used. It can be repeated after a failure. */
    static void loadLibrary() throws IOException {
        try {
            if (!Native.isLoaded()) {
                Native.load();
            }
        } catch (LinkageError error) {
            throw new IOException(
                    "Cannot load zstd's native library from java.io.tmpdir: " + error.getMessage(), error);
        }
    }
}

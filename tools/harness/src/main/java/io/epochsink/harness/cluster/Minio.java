package io.epochsink.harness.cluster;

import io.epochsink.harness.cluster.ClusterFile.ProcessEntry;
import io.epochsink.ports.PortAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A MinIO server as the object storage of a local cluster. It needs the program {@code minio} on the PATH. */
public final class Minio {
    private static final String ID = "minio";
    private static final String ACCESS_KEY = "local-user";
    private static final String SECRET_KEY = "local-password";
    /** The bucket in which the simulator's catalog locates tables. */
    private static final String BUCKET = "warehouse";

    private Minio() {}

    public static Map<String, String> getStorageProperties(PortAllocator ports) {
        return Map.of(
                "s3.endpoint", "http://" + ports.getAddress(ID),
                "s3.access-key-id", ACCESS_KEY,
                "s3.secret-access-key", SECRET_KEY);
    }

    public static ProcessEntry planProcess(Path clusterDirectory, PortAllocator ports) throws IOException {
        Path program = Processes.findProgram("minio")
                .orElseThrow(() -> new IllegalArgumentException("store.storage is minio, but the PATH has no minio"));
        Path dataDirectory = clusterDirectory.resolve("data").resolve(ID);
        Files.createDirectories(dataDirectory.resolve(BUCKET));
        return new ProcessEntry(
                Role.MINIO.getLabel(),
                ID,
                0,
                dataDirectory.toString(),
                clusterDirectory.resolve("logs").resolve(ID + ".log").toString(),
                List.of(
                        "env",
                        "HOME=" + clusterDirectory,
                        "MINIO_ROOT_USER=" + ACCESS_KEY,
                        "MINIO_ROOT_PASSWORD=" + SECRET_KEY,
                        "MINIO_UPDATE=off",
                        "MINIO_BROWSER=off",
                        "MINIO_CALLHOME_ENABLE=off",
                        program.toString(),
                        "server",
                        dataDirectory.toString(),
                        "--address=" + ports.getAddress(ID)));
    }
}

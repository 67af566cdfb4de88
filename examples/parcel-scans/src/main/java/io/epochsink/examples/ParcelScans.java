package io.epochsink.examples;

import io.epochsink.storage.PropertiesFiles;
import io.epochsink.writer.WriterClient;
import io.epochsink.writer.WriterClientConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/** Runs one writer of the job in job.yaml. Start any number of these processes, with different writer ids. */
public final class ParcelScans {
    private ParcelScans() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments.length != 5) {
            System.err.println(
                    "Usage: ParcelScans COORDINATORS CATALOG_PROPERTIES DATA_DIRECTORY WRITER_ID START_TIME");
            System.exit(2);
        }
        ScanCopier copier = new ScanCopier(new ScanFeed(Instant.parse(arguments[4])));
        WriterClient client = WriterClient.open(WriterClientConfig.of(
                List.of(arguments[0].split(",")),
                Path.of(arguments[2]),
                PropertiesFiles.readProperties("CATALOG_PROPERTIES", Path.of(arguments[1]))));
        // On SIGTERM, save what was appended and hand the slices over.
        Runtime.getRuntime().addShutdownHook(new Thread(client::close));
        client.startWriter("scans", arguments[3], copier);
        copier.copyScans();
    }
}

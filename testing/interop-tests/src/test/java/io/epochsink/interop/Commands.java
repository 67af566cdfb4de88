package io.epochsink.interop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Runs programs to their end. */
final class Commands {
    private Commands() {}

    /** Returns the standard output, and fails with both outputs unless the exit code is 0. */
    static String runCommand(ProcessBuilder command) throws IOException, InterruptedException {
        Path output = Files.createTempFile("stdout", ".txt");
        Path errors = Files.createTempFile("stderr", ".txt");
        Process process = command.redirectOutput(output.toFile())
                .redirectError(errors.toFile())
                .start();
        try {
            boolean hasSucceeded = process.waitFor(15, TimeUnit.MINUTES) && process.exitValue() == 0;
            String outputText = Files.readString(output);
            assertThat(hasSucceeded)
                    .withFailMessage("%s failed:%n%s%n%s", command.command(), outputText, Files.readString(errors))
                    .isTrue();
            return outputText;
        } finally {
            process.destroy();
            Files.delete(output);
            Files.delete(errors);
        }
    }
}

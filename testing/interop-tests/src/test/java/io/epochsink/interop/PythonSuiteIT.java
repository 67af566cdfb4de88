package io.epochsink.interop;

import java.io.File;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the tests in src/test/python, with the programs that .ci/install provides. */
@Tag("external")
class PythonSuiteIT {
    @Test
    void pytestPasses() throws Exception {
        Path tools = Path.of(System.getProperty("repository.directory"), ".tools/env/bin")
                .normalize();
        // Each pytest worker runs a cluster of its own, which needs about two cores.
        int workerCount = Math.max(1, Math.min(3, Runtime.getRuntime().availableProcessors() / 2));
        ProcessBuilder builder = new ProcessBuilder(tools.resolve("pytest").toString(), "--numprocesses=" + workerCount)
                .directory(new File("src/test/python"));
        builder.environment().merge("PATH", tools.toString(), (path, first) -> first + File.pathSeparator + path);
        System.out.print(Commands.runCommand(builder));
    }
}

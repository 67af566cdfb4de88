package io.epochsink.interop;

import java.io.File;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the tests in src/test/python and their static checks, with the programs of .ci/environment.yml. */
@Tag("external")
class PythonSuiteIT {
    @ParameterizedTest
    @ValueSource(strings = {"ruff check", "ruff format --check", "mypy .", "pytest"})
    void passesCheck(String commandLine) throws Exception {
        Path tools = Path.of(System.getProperty("repository.directory"), ".tools/env/bin")
                .normalize();
        String[] command = commandLine.split(" ", -1);
        command[0] = tools.resolve(command[0]).toString();
        ProcessBuilder builder = new ProcessBuilder(command).directory(new File("src/test/python"));
        builder.environment().merge("PATH", tools.toString(), (path, first) -> first + File.pathSeparator + path);
        System.out.print(Commands.runCommand(builder));
    }
}

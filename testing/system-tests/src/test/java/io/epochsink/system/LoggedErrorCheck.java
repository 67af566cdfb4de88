package io.epochsink.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.io.TempDirFactory;

/** Fails every test whose temporary directory has a process log with a line of level ERROR that it did not declare. */
public final class LoggedErrorCheck implements TempDirFactory, AfterTestExecutionCallback {
    private static final Namespace NAMESPACE = Namespace.create(LoggedErrorCheck.class);
    private static final Pattern ERROR_LINE = Pattern.compile("^\\S+Z ERROR |^Exception in thread ");

    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context) throws IOException {
        Path directory = Files.createTempDirectory("junit-");
        context.getStore(NAMESPACE).put(Path.class, directory);
        return directory;
    }

    @Override
    public void afterTestExecution(ExtensionContext context) throws IOException {
        Path directory = context.getStore(NAMESPACE).get(Path.class, Path.class);
        if (directory != null) {
            ExpectedErrors expected = context.getRequiredTestMethod().getAnnotation(ExpectedErrors.class);
            assertThat(listUnexpectedErrors(directory, expected == null ? List.of() : List.of(expected.value())))
                    .as("logged errors")
                    .isEmpty();
        }
    }

    static List<String> listUnexpectedErrors(Path directory, List<String> expectedPatterns) throws IOException {
        List<Pattern> patterns = expectedPatterns.stream().map(Pattern::compile).toList();
        List<String> errors = new ArrayList<>();
        // Unlike Files.walk, this tolerates files that a running process deletes.
        for (File file : com.google.common.io.Files.fileTraverser().breadthFirst(directory.toFile())) {
            if (file.getName().endsWith(".log")
                    && file.getParentFile().getName().equals("logs")
                    && file.isFile()) {
                new String(Files.readAllBytes(file.toPath()), UTF_8)
                        .lines()
                        .filter(ERROR_LINE.asPredicate())
                        .filter(line -> patterns.stream()
                                .noneMatch(pattern -> pattern.matcher(line).find()))
                        .forEach(line -> errors.add(file.getName() + ": " + line));
            }
        }
        return errors;
    }
}

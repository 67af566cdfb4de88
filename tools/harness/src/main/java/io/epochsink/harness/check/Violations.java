package io.epochsink.harness.check;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import io.epochsink.harness.check.Violation.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Collects the first few violations of each promise by each subject. Thread-safe. */
final class Violations {
    private static final int MAX_COUNT_PER_KEY = 10;

    private final List<Violation> violations = new ArrayList<>();
    private final Map<String, Integer> counts = new HashMap<>();

    @FormatMethod
    synchronized void addViolation(Promise promise, String subject, @FormatString String format, Object... arguments) {
        if (counts.merge(promise + " " + subject, 1, Integer::sum) <= MAX_COUNT_PER_KEY) {
            violations.add(new Violation(promise, subject, String.format(format, arguments)));
        }
    }

    synchronized List<Violation> toList() {
        return List.copyOf(violations);
    }
}

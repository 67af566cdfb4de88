package io.epochsink.table.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Removes the credentials of a set of catalog properties from text, such as a library's error message. */
final class SecretRedactor {
    private static final String MASK = "***";
    private static final Pattern SECRET_KEY =
            Pattern.compile("(?i)secret|password|token$|credential$|authorization|api-?key|sse\\.key");
    private static final Pattern SECRET_IN_URI =
            Pattern.compile("(?i)://[^/:@]*:([^/]+)@|(?:password|pwd|secret|token)=([^&;]+)");

    private final List<String> secrets = new ArrayList<>();

    SecretRedactor(Map<String, String> properties) {
        properties.forEach((key, value) -> {
            if (SECRET_KEY.matcher(key).find()) {
                secrets.add(value);
                // An OAuth credential is ID:SECRET.
                secrets.add(value.substring(value.indexOf(':') + 1));
            }
            SECRET_IN_URI
                    .matcher(value)
                    .results()
                    .forEach(match -> secrets.add(match.group(match.group(1) == null ? 2 : 1)));
        });
        secrets.removeIf(String::isEmpty);
        secrets.sort(Comparator.comparingInt(String::length).reversed());
    }

    String redactText(String text) {
        String redacted = text;
        for (String secret : secrets) {
            redacted = redacted.replace(secret, MASK);
        }
        return redacted;
    }
}

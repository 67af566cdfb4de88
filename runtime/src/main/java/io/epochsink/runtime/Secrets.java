package io.epochsink.runtime;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Pattern;

/**
 * The credentials that this process has been given, and their removal from text.
 *
 * <p>The set is process-wide because libraries quote credentials in their own log lines and exceptions. The class is
 * thread-safe.
 */
public final class Secrets {
    private static final String MASK = "***";

    /** A shorter value would mask unrelated text, so it is removed only where it is part of a URI. */
    private static final int MIN_SECRET_LENGTH = 4;

    private static final Pattern SECRET_KEY = Pattern.compile(
            "(?i)secret|password|token$|credential$|authorization|api[-_]?key|sse\\.key|keystore\\.key$|user\\.info$"
                    + "|sas[-.]token|account\\.key|connection-string|cryption-key$|private[-._]?key|credentials-json");

    /** Drivers disagree on where a password with reserved characters ends, so each pattern is one interpretation. */
    private static final List<Pattern> SECRETS_IN_VALUE = List.of(
            Pattern.compile("://[^/:@]*:(.+)@"),
            Pattern.compile("://[^/:@]*:([^@]+)@"),
            Pattern.compile("://[^/:@]*:(?!\\d+/)([^/?]+)[/?].*@"),
            // Azure's schemes have a container there.
            Pattern.compile("(?i)(?<!abfss?|wasbs?)://([^/:@]+)@"),
            // The scheme lacks its colon or a slash.
            Pattern.compile("(?i)https?(?://?|:/)(?!/)(?:[^/:@]*:)?([^/@]+)@"),
            Pattern.compile("^[^/:@]*:(?!//)(.+)@"),
            Pattern.compile("(?i)^jdbc:oracle:[^/@]*/(.+)@"),
            Pattern.compile("(?i)(?:password|pwd|secret|token|api[-_]?key)=([^&]+)"),
            Pattern.compile("(?i)(?:password|pwd|secret|token|api[-_]?key)=([^&;]+)"));

    private static final Pattern SECRET_IN_TEXT = Pattern.compile(
            "(?i)(://[^/:@\\s\"]*+:)[^/@\\s\"\\\\]++(?=@)|([?&;](?:[\\w-]{0,30}(?:password|pwd|secret|token|signature)|sig)=)[^&\\s\"\\\\]++");

    /** The longest is first, so that a secret that contains another is masked whole. */
    private static final Set<String> SECRETS = new ConcurrentSkipListSet<>(
            Comparator.comparingInt(String::length).reversed().thenComparing(Comparator.naturalOrder()));

    private Secrets() {}

    /** Registers the values of the keys that name a credential, and the credentials in URIs. */
    public static void registerProperties(Map<String, String> properties) {
        properties.forEach((key, value) -> {
            if (SECRET_KEY.matcher(key).find()) {
                registerSecret(value);
                // An OAuth credential is ID:SECRET, and an authorization header is SCHEME SECRET.
                registerSecret(value.substring(value.indexOf(':') + 1));
                registerSecret(value.substring(value.indexOf(' ') + 1));
            }
            if (key.equals("rest.auth.basic.password")) {
                String userInfo = properties.getOrDefault("rest.auth.basic.username", "") + ":" + value;
                registerSecret(Base64.getEncoder().encodeToString(userInfo.getBytes(StandardCharsets.UTF_8)));
            }
            for (Pattern pattern : SECRETS_IN_VALUE) {
                pattern.matcher(value).results().forEach(match -> registerSecret(match.group(1)));
            }
        });
    }

    /** Returns whether {@code key} names a credential, or {@code value} has a URI with one. */
    public static boolean hasSecret(String key, String value) {
        return (SECRET_KEY.matcher(key).find()
                        && value.length() >= MIN_SECRET_LENGTH
                        && !value.matches("(?i)true|false"))
                || SECRET_IN_TEXT.matcher(value).find();
    }

    /** Registers {@code secret} as it is, without its URL encoding, and as a JSON string holds it. */
    public static void registerSecret(String secret) {
        for (String form : List.of(secret, decodeUrl(secret))) {
            if (form.length() >= MIN_SECRET_LENGTH) {
                SECRETS.add(form);
                String escaped = form.replace("\\", "\\\\").replace("\"", "\\\"");
                SECRETS.addAll(List.of(escaped, escaped.replace("/", "\\/")));
            }
        }
    }

    /** Masks every registered secret in {@code text}, and the credentials of every URI in it. */
    public static String redactText(String text) {
        String redacted = text;
        for (String secret : SECRETS) {
            redacted = redacted.replace(secret, MASK);
        }
        return SECRET_IN_TEXT.matcher(redacted).replaceAll("$1$2" + MASK);
    }

    private static String decodeUrl(String text) {
        try {
            return URLDecoder.decode(text, StandardCharsets.UTF_8);
        } catch (IllegalArgumentException notEncoded) {
            return text;
        }
    }
}

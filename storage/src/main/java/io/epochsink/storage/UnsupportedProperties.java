package io.epochsink.storage;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The S3 properties of Iceberg and PyIceberg that this package does not apply, and that it would be unsafe to ignore. */
final class UnsupportedProperties {
    private static final Rule AUTHENTICATION_RULE = new Rule(
            "client\\.(credentials-provider|assume-role\\.tags\\..*|access-key-id)=.*"
                    + "|client\\.factory=(?!org\\.apache\\.iceberg\\.aws\\.AssumeRoleAwsClientFactory$).*"
                    + "|s3\\.(client-factory-impl|signer\\.uri)=.*"
                    + "|(s3|client)\\.profile-name=.*"
                    + "|s3\\.(remote-signing-enabled|access-grants\\.enabled|anonymous)=true",
            "use s3.access-key-id and s3.secret-access-key, or the AWS credential chain, with or without client.assume-role.arn");

    private static final List<Rule> REQUEST_RULES = List.of(
            new Rule("s3\\.sse\\.type=(?!(none|s3|kms|dsse-kms)$).*", "it must be none, s3, kms or dsse-kms"),
            new Rule("s3\\.endpoint=.*[@?].*", "the URL must have no user information and no query"),
            new Rule(
                    "s3\\.delete\\.tags\\..*",
                    "maintenance deletes unreferenced files; enable versioning on the bucket to retain them"),
            new Rule("s3\\.write\\.(tags\\..*|(table|namespace)-tag-enabled=true)", "objects are written without tags"),
            new Rule("s3\\.access-points\\..*", "requests go to the bucket that a location names"),
            new Rule("(http-client\\.proxy-endpoint|s3\\.proxy-uri)=.*", "set the environment variable HTTPS_PROXY"));

    /** {@code setting} matches {@code NAME=VALUE}. */
    private record Rule(Pattern setting, String advice) {
        Rule(String regex, String advice) {
            this(Pattern.compile(regex, Pattern.CASE_INSENSITIVE | Pattern.DOTALL), advice);
        }
    }

    private UnsupportedProperties() {}

    /** Checks a process's own properties. */
    static void checkProperties(Map<String, String> properties) {
        checkRules(List.of(AUTHENTICATION_RULE), properties);
        checkRules(REQUEST_RULES, properties);
    }

    /** A way to authenticate that a catalog offers restricts nothing, so it may be ignored. */
    static void checkCatalogProperties(Map<String, String> properties) {
        checkRules(REQUEST_RULES, properties);
    }

    /** The message omits the value, which may be a secret. */
    private static void checkRules(List<Rule> rules, Map<String, String> properties) {
        properties.forEach((name, value) -> {
            for (Rule rule : rules) {
                if (rule.setting().matcher(name + "=" + value.strip()).matches()) {
                    throw new IllegalArgumentException("The property " + name + " is not supported; " + rule.advice());
                }
            }
        });
    }
}

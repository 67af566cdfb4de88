package io.epochsink.sources.binding;

import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The comment of a column that was created for a Protobuf field. It identifies the field before any record has.
 *
 * @param topic empty in the comments of release 0.2.0
 */
record NumberComment(int number, String messageName, String topic) {
    private static final Pattern SYNTAX = Pattern.compile("Protobuf field (\\d{1,9}) of (\\S+)(?: in topic (\\S+))?$");

    static Optional<NumberComment> parseComment(String comment) {
        Matcher match = SYNTAX.matcher(comment);
        return match.find()
                ? Optional.of(new NumberComment(
                        Integer.parseInt(match.group(1)),
                        match.group(2),
                        Objects.requireNonNullElse(match.group(3), "")))
                : Optional.empty();
    }

    String formatComment() {
        return "Protobuf field " + number + " of " + messageName + " in topic " + topic;
    }
}

package io.epochsink.writer.record;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the keys of the objects of one struct. Producers repeat their order of keys, so each key predicts the next,
 * which then costs one comparison of bytes.
 */
final class JsonKeys {
    private static final int MAX_CACHED_KEY_BYTES = 256;
    /** Many producers omit null values, so the keys after the predicted one are tried too. */
    private static final int MAX_SKIPPED_KEY_COUNT = 4;

    private static final int MAX_EXTRA_KEY_COUNT = 64;

    /** One spelling of a key. */
    static final class Key {
        final String name;
        /** Null if the table has no such field. */
        final @Nullable Field field;

        /** From the opening quote to the colon. */
        private final byte[] jsonBytes;

        private @Nullable Key predictedNext;

        private Key(String name, @Nullable Field field, byte[] jsonBytes) {
            this.name = name;
            this.field = field;
            this.jsonBytes = jsonBytes;
        }
    }

    /** Precedes the first key of an object. */
    final Key start = new Key("", null, new byte[0]);

    private final Field struct;
    private final Map<String, Key> keysByName = new HashMap<>();

    JsonKeys(Field struct) {
        this.struct = struct;
    }

    Key readKey(Key previous, JsonReader reader) throws InvalidValueException {
        Key predicted = previous.predictedNext;
        for (int count = 0; predicted != null && count <= MAX_SKIPPED_KEY_COUNT; count++) {
            if (reader.trySkipBytes(predicted.jsonBytes)) {
                return predicted;
            }
            predicted = predicted.predictedNext;
        }
        return lookUpKey(previous, reader);
    }

    private Key lookUpKey(Key previous, JsonReader reader) throws InvalidValueException {
        int keyStart = reader.readKey();
        String name = reader.getText();
        Key key = keysByName.get(name);
        if (key == null) {
            key = new Key(name, struct.findChildIgnoringCase(name), reader.copyBytesFrom(keyStart));
            if (key.jsonBytes.length > MAX_CACHED_KEY_BYTES
                    || keysByName.size() >= struct.children.length + MAX_EXTRA_KEY_COUNT) {
                return key;
            }
            keysByName.put(name, key);
        }
        previous.predictedNext = key;
        return key;
    }
}

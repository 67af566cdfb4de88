package io.epochsink.writer.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochsink.protocol.v1.RecordExpressions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A tree of the paths that a job's expressions read in a record's value. It does not change after its creation. */
public final class InputPath {
    public static final int NO_INPUT = -1;

    public final String name;
    public final List<InputPath> children = new ArrayList<>();

    final byte[] nameBytes;

    private int inputIndex = NO_INPUT;

    private InputPath(String name) {
        this.name = name;
        nameBytes = name.getBytes(UTF_8);
    }

    public static InputPath createRoot(RecordExpressions expressions) {
        InputPath root = new InputPath("");
        for (int index = 0; index < expressions.getInputsCount(); index++) {
            InputPath node = root;
            for (String name : expressions.getInputs(index).getPathList()) {
                InputPath child = node.findChild(name);
                if (child == null) {
                    child = new InputPath(name);
                    node.children.add(child);
                }
                node = child;
            }
            if (!node.equals(root)) {
                node.inputIndex = index;
            }
        }
        return root;
    }

    /** Returns {@link #NO_INPUT} if only parts of this value are read. */
    public int getInputIndex() {
        return inputIndex;
    }

    public @Nullable InputPath findChild(String childName) {
        return children.stream()
                .filter(child -> child.name.equals(childName))
                .findAny()
                .orElse(null);
    }

    /** Makes this value and all its parts null. */
    public void setNull(InputValues values) {
        if (inputIndex != NO_INPUT) {
            values.setValue(inputIndex, InputValues.Marker.NULL);
        }
        for (InputPath child : children) {
            child.setNull(values);
        }
    }
}

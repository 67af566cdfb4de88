package io.epochsink.sources.format;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** A topic's schema that changes at random. It knows which field is which, independently of names and numbers. */
final class ModelSchema {
    private static final int SHARED_NAME_COUNT = 4;
    private static final List<String> COLLIDING_NAMES = List.of("N0", "S0", "_1st", "_file", "id_bucket");

    enum Kind {
        INT("n"),
        LONG("n"),
        STRING("s"),
        STRUCT("o"),
        LIST("l");

        final String namePrefix;

        Kind(String namePrefix) {
            this.namePrefix = namePrefix;
        }
    }

    /** One field in all versions of the schema. */
    static final class ModelField {
        final List<ModelField> children = new ArrayList<>();
        /** Every name that it has had. */
        final Set<String> names = new HashSet<>();

        final Set<String> aliases = new HashSet<>();
        final String firstTypeName;
        String typeName;
        final String parentTypeName;
        final int number;
        Kind kind;
        String name;
        /** An Avro union has a second branch: a string for an integer, or another record for a record. */
        boolean hasSecondBranch;

        private final Set<String> usedChildNames = new HashSet<>();
        private int lastChildNumber = 1;

        ModelField(String name, int number, Kind kind, String typeName, String parentTypeName) {
            this.parentTypeName = parentTypeName;
            this.number = number;
            this.kind = kind;
            this.typeName = typeName;
            firstTypeName = typeName;
            setName(name);
        }

        boolean isNested() {
            return kind == Kind.STRUCT || kind == Kind.LIST;
        }

        private void setName(String newName) {
            name = newName;
            names.add(newName);
        }

        @Override
        public String toString() {
            return names + "=" + number;
        }
    }

    /** Each record also has the field {@code id}, with the number 1. */
    final ModelField root = new ModelField("", 0, Kind.STRUCT, "Event", "");

    private final Random random;
    private final String format;
    private final boolean isAmbiguous;
    private final boolean hasHistory;
    private int typeCount;

    /** Only if it {@code isAmbiguous} does it use a name or number again, or change a type in an incompatible way. */
    ModelSchema(Random random, String format, boolean isAmbiguous, boolean hasHistory) {
        this.hasHistory = hasHistory;
        this.random = random;
        this.format = format;
        // Only the history shows an alias that no saved record has had, or that a value's message replaces another.
        this.isAmbiguous = isAmbiguous && (hasHistory || !format.equals("avro"));
        for (int count = 0; count < 3; count++) {
            addField(root);
        }
    }

    void changeSchema() {
        ModelField parent = root;
        ModelField field = pickChild(parent);
        while (field.isNested() && random.nextBoolean()) {
            parent = field;
            field = pickChild(parent);
        }
        // A column that another topic fills under the field's earlier name or type makes these changes ambiguous.
        boolean mayDiverge = isAmbiguous || field.names.stream().allMatch(name -> name.startsWith("f"));
        switch (random.nextInt(isAmbiguous ? 12 : 8)) {
            case 0, 1 -> addField(parent);
            case 2, 3 -> {
                if (mayDiverge) {
                    renameField(field, pickName(parent, field.kind, isAmbiguous));
                }
            }
            case 4 -> {
                addField(parent);
                parent.children.remove(field);
            }
            case 5 -> {
                Collections.shuffle(parent.children, random);
                parent.children.forEach(child -> child.aliases.clear());
            }
            case 6 -> field.kind = field.kind == Kind.INT ? Kind.LONG : field.kind;
            case 7 ->
                field.hasSecondBranch |=
                        format.equals("avro") && field.kind != Kind.STRING && field.kind != Kind.LIST && mayDiverge;
            case 8 -> field.kind = field.isNested() ? field.kind : Kind.STRING;
            case 9 -> {
                ModelField other = pickChild(parent);
                String otherName = other.name;
                if (other.isNested() == field.isNested()) {
                    renameField(other, field.name);
                    renameField(field, otherName);
                }
            }
            case 10 ->
                parent.typeName += (format.equals("protobuf") && (hasHistory || !parent.equals(root))) ? "x" : "";
            default -> {
                parent.children.remove(field);
                addField(parent, field.name, field.kind);
            }
        }
    }

    private void renameField(ModelField field, String name) {
        field.aliases.add(field.name);
        field.aliases.remove(name);
        field.setName(name);
    }

    private void addField(ModelField parent) {
        Kind kind = Kind.values()[random.nextInt(parent.equals(root) ? 5 : 3)];
        addField(parent, pickName(parent, kind, random.nextBoolean()), kind);
    }

    private void addField(ModelField parent, String name, Kind kind) {
        int usedNumber = 2 + random.nextInt(parent.lastChildNumber++);
        boolean reusesNumber = isAmbiguous && parent.children.stream().noneMatch(child -> child.number == usedNumber);
        ModelField field = new ModelField(
                name,
                reusesNumber ? usedNumber : parent.lastChildNumber,
                kind,
                "Type" + typeCount++,
                parent.firstTypeName);
        parent.children.add(field);
        for (int count = field.isNested() ? 2 : 0; count > 0; count--) {
            addField(field);
        }
    }

    /** A name that {@code isShared} is one that other topics use too, unless it is not free. */
    private String pickName(ModelField parent, Kind kind, boolean isShared) {
        String name = (isAmbiguous && kind.compareTo(Kind.STRUCT) < 0 && random.nextInt(8) == 0)
                ? COLLIDING_NAMES.get(random.nextInt(COLLIDING_NAMES.size()))
                : kind.namePrefix + random.nextInt(SHARED_NAME_COUNT);
        boolean isFree = isAmbiguous
                ? parent.children.stream().noneMatch(child -> child.name.equals(name))
                : parent.usedChildNames.add(name);
        return (isShared && isFree) ? name : "f" + random.nextInt(Integer.MAX_VALUE);
    }

    private ModelField pickChild(ModelField parent) {
        return parent.children.get(random.nextInt(parent.children.size()));
    }
}

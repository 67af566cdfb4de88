package io.epochsink.sources.options;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Reads a job's schema file, and the files that it imports or refers to. */
public final class SchemaFiles {
    private static final int MAX_FILE_BYTES = 1 << 20;
    private static final Pattern IMPORT =
            Pattern.compile("\\bimport\\s+(?:public\\s+|weak\\s+)?[\"']([^\"']+\\.proto)[\"']\\s*;");

    /** A JSON Schema's reference to a relative path. */
    private static final Pattern REFERENCE = Pattern.compile("\"\\$ref\"\\s*:\\s*\"([^\"#:/\\\\][^\"#:\\\\]*)[#\"]");

    private final Map<String, String> textsByName = new LinkedHashMap<>();
    private final Set<String> visitedNames = new HashSet<>();

    private SchemaFiles() {}

    /** Returns the texts by name, each after those that it imports. */
    static Map<String, String> readTexts(Path file) {
        SchemaFiles files = new SchemaFiles();
        try {
            files.addFile(String.valueOf(file.getFileName()), file.toAbsolutePath());
        } catch (IOException e) {
            throw new IllegalArgumentException("source.schema_file: cannot read " + file + ": " + e, e);
        }
        return files.textsByName;
    }

    /** Returns the name of the text at {@code relativePath} from the one named {@code referrerName}. */
    public static String resolveName(String referrerName, String relativePath) {
        return com.google.common.io.Files.simplifyPath(
                referrerName.substring(0, referrerName.lastIndexOf('/') + 1) + relativePath);
    }

    private void addFile(String name, Path file) throws IOException {
        if (!visitedNames.add(name)) {
            return;
        }
        if (Files.size(file) > MAX_FILE_BYTES) {
            throw new IOException(name + " exceeds the limit of " + MAX_FILE_BYTES + " bytes");
        }
        String text = Files.readString(file).replaceFirst("^\\uFEFF", "").replaceAll("\r\n?", "\n");
        for (MatchResult match : IMPORT.matcher(text).results().toList()) {
            // An import is relative to the root of its source tree. One that is not found may be built in.
            for (Path root = file.getParent(); root != null; root = root.getParent()) {
                if (Files.isRegularFile(root.resolve(match.group(1)))) {
                    addFile(match.group(1), root.resolve(match.group(1)));
                    break;
                }
            }
        }
        for (MatchResult match : REFERENCE.matcher(text).results().toList()) {
            Path referenced = file.resolveSibling(match.group(1));
            if (Files.isRegularFile(referenced)) {
                addFile(resolveName(name, match.group(1)), referenced);
            }
        }
        textsByName.put(name, text);
    }
}

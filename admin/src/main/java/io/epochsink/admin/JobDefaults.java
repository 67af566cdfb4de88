package io.epochsink.admin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Follows the key {@code defaults} of a job file, which names a file that may have that key too. */
final class JobDefaults {
    static final String KEY = "defaults";
    private static final int MAX_FILE_COUNT = 8;

    private final Path jobDirectory;
    private final List<Path> files = new ArrayList<>();
    private final Map<String, Path> directoriesByFileName = new HashMap<>();
    private final YamlValue mergedValues;

    JobDefaults(YamlValue job, Path jobDirectory) {
        this.jobDirectory = jobDirectory;
        mergedValues = mergeDefaults(job, jobDirectory);
    }

    YamlValue getMergedValues() {
        return mergedValues;
    }

    /** Returns the real paths of the defaults files. */
    List<Path> listFiles() {
        return List.copyOf(files);
    }

    /** Returns the directory of the file that gives the path in the section {@code source}. No source has two paths. */
    Path getBaseDirectory(YamlValue source) {
        Map<String, YamlValue> entries = source.isMapping() ? source.asMapping() : Map.of();
        return Stream.of(entries.get("path"), entries.get("schema_file"))
                .filter(Objects::nonNull)
                .map(path -> directoriesByFileName.getOrDefault(path.fileName(), jobDirectory))
                .findFirst()
                .orElse(jobDirectory)
                .toAbsolutePath();
    }

    private YamlValue mergeDefaults(YamlValue values, Path directory) {
        YamlValue reference = values.asMapping().get(KEY);
        if (reference == null) {
            return values;
        }
        Path file = reference.parseText(directory::resolve);
        Path realPath;
        try {
            realPath = file.toRealPath();
        } catch (IOException error) {
            throw reference.createError("cannot find the file " + file);
        }
        if (files.contains(realPath)) {
            throw reference.createError("the file " + file + " is its own default");
        }
        if (files.size() == MAX_FILE_COUNT) {
            throw reference.createError("a job can have at most " + MAX_FILE_COUNT + " defaults files");
        }
        files.add(realPath);
        YamlValue defaults = YamlValue.readFile(file);
        YamlValue name = defaults.asMapping().get("name");
        if (name != null) {
            throw name.createError("a defaults file cannot name a job, and " + values.fileName() + " uses this one");
        }
        directoriesByFileName.put(defaults.fileName(), file.resolveSibling(""));
        return values.withDefaults(mergeDefaults(defaults, file.resolveSibling("")));
    }
}

package io.epochsink.simulation.store;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.stream.Stream;

/**
 * A data file, or a file of position deletes.
 *
 * @param rowIds identify the rows that the file holds, or deletes
 * @param deletesFrom the location of the data file from which it deletes; empty for a data file
 */
public record ContentFile(String location, List<Long> rowIds, String deletesFrom) {
    ContentFile(String location, List<Long> rowIds) {
        this(location, rowIds, "");
    }

    /** Returns the rows of {@code dataFiles} that none of {@code deleteFiles} names. */
    static Stream<Long> applyDeletes(Stream<ContentFile> dataFiles, Stream<ContentFile> deleteFiles) {
        SetMultimap<String, Long> deletedRowIds = HashMultimap.create();
        deleteFiles.forEach(delete -> deletedRowIds.putAll(delete.deletesFrom(), delete.rowIds()));
        return dataFiles.flatMap(
                file -> file.rowIds().stream().filter(rowId -> !deletedRowIds.containsEntry(file.location(), rowId)));
    }
}

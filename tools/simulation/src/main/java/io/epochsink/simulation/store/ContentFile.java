package io.epochsink.simulation.store;

import java.util.List;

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
}

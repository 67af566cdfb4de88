package io.epochsink.history;

import io.epochsink.storage.CatalogOptions;
import io.epochsink.table.definition.TableDefinition;
import java.time.InstantSource;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The picocli mixin of a command that reads one table's commit log. */
final class TableOptions {
    @Option(names = "--table", required = true, paramLabel = "TABLE", description = "The table, as NAMESPACE.NAME.")
    private String table = "";

    @Mixin
    private CatalogOptions catalog = new CatalogOptions();

    LogReader openReader() {
        return new LogReader(catalog.loadProperties(), InstantSource.system());
    }

    TableLog readLog(LogReader reader) {
        return reader.readLog(loadTable(reader));
    }

    StoredTable loadTable(LogReader reader) {
        return reader.findTable(TableDefinition.parseIdentifier(table))
                .orElseThrow(() -> new IllegalArgumentException("Table " + table + " does not exist"));
    }
}

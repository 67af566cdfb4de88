package io.epochsink.table.audit;

import io.epochsink.storage.CatalogOptions;
import io.epochsink.storage.ObjectStorage;
import io.epochsink.table.catalog.CatalogClient;
import java.io.PrintWriter;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code audit} command. */
@Command(
        name = "audit",
        description = {
            "Checks a table against its ledger, with no coordinator running.",
            "Checks consecutive epochs, one owner per slice, contiguous offsets, row counts, and that every data file"
                    + " exists. Exits with 1 and names the first discrepancy if there is one."
        })
public final class AuditCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "TABLE", description = "The table, as NAMESPACE.NAME.")
    private @Nullable String tableParameter;

    @Option(names = "--table", paramLabel = "TABLE", description = "The same as the parameter TABLE.")
    private @Nullable String tableOption;

    @Mixin
    private CatalogOptions catalogOptions = new CatalogOptions();

    @Spec
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    private CommandSpec spec;

    @Override
    public Integer call() {
        String table = tableParameter == null ? tableOption : tableParameter;
        if (table == null || (tableParameter != null && tableOption != null)) {
            throw new ParameterException(spec.commandLine(), "Expected exactly one TABLE, as NAMESPACE.NAME");
        }
        Map<String, String> properties = catalogOptions.loadProperties();
        PrintWriter output = spec.commandLine().getOut();
        try (CatalogClient catalog = new CatalogClient(properties);
                ObjectStorage storage = ObjectStorage.create(properties)) {
            Optional<String> discrepancy = new TableAuditor(catalog, storage, output::println).auditTable(table);
            output.println(discrepancy
                    .map(text -> "DISCREPANCY: " + text)
                    .orElse("OK: table " + table + " agrees with its ledger"));
            output.flush();
            return discrepancy.isEmpty() ? 0 : 1;
        }
    }
}

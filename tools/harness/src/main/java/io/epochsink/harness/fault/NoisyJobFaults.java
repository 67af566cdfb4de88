package io.epochsink.harness.fault;

import io.epochsink.harness.load.JobLoad;
import io.epochsink.harness.scenario.FaultType;
import io.epochsink.tablesim.api.Fault;
import io.epochsink.tablesim.api.Target;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Faults that only the noisy job is exposed to. */
final class NoisyJobFaults {
    private final FaultContext context;
    private final StoreFaults storeFaults;

    NoisyJobFaults(FaultContext context, StoreFaults storeFaults) {
        this.context = context;
        this.storeFaults = storeFaults;
    }

    ActiveFault startFault(FaultType type) {
        return switch (type) {
            case REFUSED_SCHEMA_CHANGES ->
                storeFaults.addRule(Fault.error(Target.COMMIT, 403).forSubstring("add-schema"));
            case HELD_UPLOADS ->
                storeFaults.addRule(Fault.hold(Target.PUT)
                        .forSubstring(
                                context.admin().getJobStatus(JobLoad.NOISY_JOB).getJobUuid()));
            case UNREADABLE_SOURCE -> {
                Path link = Path.of(context.getJobDefinition(JobLoad.NOISY_JOB)
                        .at("/source/path")
                        .asText());
                Path movedLink = link.resolveSibling("unmounted");
                moveLink(link, movedLink);
                yield new ActiveFault("", () -> moveLink(movedLink, link));
            }
            default -> throw new IllegalArgumentException(type + " is not a fault of the noisy job");
        };
    }

    private static void moveLink(Path source, Path target) {
        try {
            Files.move(source, target);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot move " + source + " to " + target, e);
        }
    }
}

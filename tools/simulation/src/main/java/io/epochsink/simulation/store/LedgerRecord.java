package io.epochsink.simulation.store;

import io.epochsink.table.api.CompletedEpoch;
import java.util.Optional;
import java.util.stream.Stream;

/** A ledger entry, with the manifests that it names. */
public record LedgerRecord(
        String location, CompletedEpoch epoch, Optional<Manifest> data, Optional<Manifest> deadLetters) {
    public long getEpochNumber() {
        return epoch.checkpoint().getEpoch();
    }

    /** Returns the locations of both manifests and of their files. */
    public Stream<String> streamFileLocations() {
        return Stream.concat(data.stream(), deadLetters.stream()).flatMap(Manifest::streamLocations);
    }
}

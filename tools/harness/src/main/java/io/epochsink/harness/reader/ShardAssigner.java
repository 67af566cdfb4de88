package io.epochsink.harness.reader;

import com.google.common.base.Preconditions;
import io.epochsink.harness.reader.FileChanges.NewFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/** Divides files among shards by their rows. A file stays in its shard, which must subtract its rows when it is removed. */
public final class ShardAssigner {
    private record ShardLoad(int index, long rowCount) {}

    private final int shardCount;
    private final Map<String, Integer> shardsByLocation = new HashMap<>();
    private final PriorityQueue<ShardLoad> loads =
            new PriorityQueue<>(Comparator.comparingLong(ShardLoad::rowCount).thenComparingInt(ShardLoad::index));

    public ShardAssigner(int shardCount) {
        Preconditions.checkArgument(shardCount > 0, "the shard count is %s, expected 1 or more", shardCount);
        this.shardCount = shardCount;
        IntStream.range(0, shardCount).forEach(index -> loads.add(new ShardLoad(index, 0)));
    }

    /** Returns each shard's part of {@code changes}. The result depends only on the arguments of all calls so far. */
    public List<FileChanges> splitChanges(FileChanges changes) {
        List<FileChanges> shards = IntStream.range(0, shardCount)
                .mapToObj(index -> new FileChanges(
                        changes.kind(),
                        changes.table(),
                        changes.snapshotId(),
                        changes.baseSnapshotId(),
                        index,
                        shardCount,
                        changes.schemaId(),
                        new ArrayList<>(),
                        new HashMap<>(),
                        changes.deletes(),
                        index == 0 ? changes.errors() : List.of()))
                .toList();
        changes.newFiles().stream()
                .sorted(Comparator.comparingLong(NewFile::rowCount).reversed().thenComparing(NewFile::location))
                .forEach(file -> shards.get(assignShard(file)).newFiles().add(file));
        changes.referenceChanges()
                .forEach((location, change) -> shards.get(Objects.requireNonNull(shardsByLocation.get(location)))
                        .referenceChanges()
                        .put(location, change));
        return shards;
    }

    private int assignShard(NewFile file) {
        return shardsByLocation.computeIfAbsent(file.location(), location -> {
            ShardLoad least = loads.remove();
            loads.add(new ShardLoad(least.index(), least.rowCount() + file.rowCount()));
            return least.index();
        });
    }
}

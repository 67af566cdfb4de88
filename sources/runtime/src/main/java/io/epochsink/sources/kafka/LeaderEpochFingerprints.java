package io.epochsink.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Optional;

/**
 * Converts between the leader epoch of a partition's last record and the fingerprint that is saved with its offset.
 *
 * <p>The low bits are a hash of the job's consumer group, and a fingerprint of another group is ignored. A new {@code
 * group_id} is how an operator accepts one truncation without disabling the check for the next.
 */
final class LeaderEpochFingerprints {
    private static final int GROUP_HASH_BITS = 21;
    private static final long GROUP_HASH_MASK = (1L << GROUP_HASH_BITS) - 1;

    private final long groupHash;

    LeaderEpochFingerprints(String groupId) {
        groupHash = Hashing.crc32c().hashString(groupId, UTF_8).asInt() & GROUP_HASH_MASK;
    }

    long encodeEpoch(Optional<Integer> leaderEpoch) {
        return leaderEpoch.isEmpty() ? 0 : (leaderEpoch.get() + 1L) << GROUP_HASH_BITS | groupHash;
    }

    Optional<Integer> decodeEpoch(long fingerprint) {
        return fingerprint == 0 || (fingerprint & GROUP_HASH_MASK) != groupHash
                ? Optional.empty()
                : Optional.of((int) ((fingerprint >>> GROUP_HASH_BITS) - 1));
    }
}

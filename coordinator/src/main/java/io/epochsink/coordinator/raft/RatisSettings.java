package io.epochsink.coordinator.raft;

import io.epochsink.protocol.security.Role;
import io.epochsink.protocol.security.TransportSecurity;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Translates a {@link ClusterConfig} for Ratis. {@code journal/raft-member.md} has the measurements. */
final class RatisSettings {
    /** The limit for the records of one entry, which with its headers must fit Ratis's buffer of 4 MiB. */
    static final int MAX_BATCH_BYTES = 4_000_000;

    /** The number of log entries between snapshots. A restart replays up to this many before the node is ready. */
    static final int SNAPSHOT_INTERVAL = 2_000;

    private RatisSettings() {}

    static RaftProperties createProperties(ClusterConfig config, int snapshotInterval) {
        RaftProperties properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(
                properties, List.of(config.getRaftDirectory().toFile()));
        GrpcConfigKeys.Server.setHost(properties, config.raftListenAddress().getHostString());
        GrpcConfigKeys.Server.setPort(properties, config.raftListenAddress().getPort());
        setTimeouts(properties, config.timeouts());
        setLogLimits(properties, snapshotInterval);
        if (config.peers().size() > 1) {
            // A torn or corrupt tail is truncated. That leaves an old disk, which the vote gate recovers from the
            // peers. A single node has no other copy, so there corruption remains an error.
            RaftServerConfigKeys.Log.setCorruptionPolicy(
                    properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
        }
        return properties;
    }

    static Parameters createParameters(
            TransportSecurity security,
            VoteGateInterceptor interceptor,
            HandshakeLimiter handshakes,
            ServerServiceDefinition peerService) {
        Parameters parameters = new Parameters();
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters,
                (builder, types) -> handshakes
                        .configureServer(builder)
                        .addService(peerService)
                        .intercept(interceptor));
        security.getCredentials()
                .ifPresent(credentials -> GrpcConfigKeys.TLS.setConf(
                        parameters,
                        new GrpcTlsConfig(
                                credentials.getKeyManager(),
                                credentials.createTrustManager(Set.of(Role.COORDINATOR)),
                                /* mTlsEnabled= */ true)));
        return parameters;
    }

    private static void setTimeouts(RaftProperties properties, ClusterTimeouts timeouts) {
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, toTimeDuration(timeouts.electionTimeout()));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, toTimeDuration(timeouts.getMaxElectionTimeout()));
        // By default a former leader is no candidate for 10 s, even if it has the only electable log.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
                properties, toTimeDuration(timeouts.getMaxElectionTimeout()));
        // By default the server closes itself after a process pause of 60 s.
        RaftServerConfigKeys.setCloseThreshold(properties, toTimeDuration(Duration.ofDays(3650)));
        RaftServerConfigKeys.setStagingTimeout(properties, toTimeDuration(Duration.ofSeconds(10)));
        // By default the leader retries a follower that is down only every 5 s.
        RaftServerConfigKeys.Log.Appender.setRetryPolicy(properties, "1ms,10, 100ms,1000000000");
        // Each of those attempts reads up to 8 chunks of a snapshot, and retains them for 8 request timeouts.
        // With a larger snapshot it also lasts that long. The defaults are 16 MB and 3 s.
        RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("256KB"));
        GrpcConfigKeys.Server.setInstallSnapshotRequestTimeout(properties, toTimeDuration(Duration.ofMillis(750)));
        // Every attempt has a new call id, so the retry cache only takes memory.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toTimeDuration(timeouts.getAppendTimeout()));
    }

    private static void setLogLimits(RaftProperties properties, int snapshotInterval) {
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, snapshotInterval);
        RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 2);
        // The log is purged even while a member is down. That member later receives a snapshot.
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
        RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
        RaftServerConfigKeys.Log.setPurgePreservationLogNum(properties, snapshotInterval / 2);
        RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("4MB"));
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
        // Entries then enter the log as they arrive, and not from a further queue that LogSegments cannot wait for.
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        RaftServerConfigKeys.Log.setWriteBufferSize(properties, SizeInBytes.valueOf("5MB"));
    }

    private static TimeDuration toTimeDuration(Duration duration) {
        return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
    }
}

package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.cluster.env.Shards;
import io.starling.cluster.memory.NodeMemory;
import io.starling.cluster.wire.CopyReport;
import io.starling.cluster.wire.Heartbeat;
import io.starling.cluster.wire.HostReport;
import io.starling.cluster.wire.LedgerReport;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.NumberedHostReport;
import io.starling.cluster.wire.ShardRecord;
import io.starling.cluster.wire.Vitals;
import io.starling.cluster.wire.WritesReport;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the leader has heard from one run of one node. */
final class Presence {
    private static final long NEAR_ENTRIES = 200;

    final NodeRecord record;
    final Map<Integer, Host> hosts = new TreeMap<>();

    long heardNanos;

    /** Like {@link #heardNanos}, less the time that the messages took if that was unusually long. */
    long contactNanos;

    long view;
    long sentNanos;

    /** Its wall clock less the leader's monotonic one. */
    long clockOffsetMicros;

    WritesReport writes = WritesReport.getDefaultInstance();
    Vitals vitals = Vitals.getDefaultInstance();

    /** Null until the ledger has read its disk. */
    @Nullable
    LedgerReport ledger;

    long ledgerNanos;

    private final CopyReport[] copies = new CopyReport[Shards.COUNT];

    Presence(NodeRecord record, long sentNanos) {
        this.record = record;
        this.sentNanos = sentNanos;
        Arrays.fill(copies, CopyReport.getDefaultInstance());
    }

    /** Takes how much longer than usual the heartbeat may have been on its way. */
    void onHeartbeat(Heartbeat beat, long nowNanos, long delayNanos, CutTimes cuts) {
        view = beat.getView();
        sentNanos = beat.getSentNanos();
        clockOffsetMicros = beat.getWallMicros() - NANOSECONDS.toMicros(nowNanos);
        writes = beat.hasWrites() ? beat.getWrites() : writes;
        vitals = beat.hasVitals() ? beat.getVitals() : vitals;
        if (beat.hasLedger()) {
            ledger = beat.getLedger();
            ledgerNanos = nowNanos - beat.getLedgerAgeNanos();
            Arrays.fill(copies, CopyReport.getDefaultInstance());
            ledger.getCopiesList().forEach(copy -> copies[copy.getShard()] = copy);
        }
        for (NumberedHostReport host : beat.getHostsList()) {
            HostReport report = host.getReport();
            long madeNanos = nowNanos - delayNanos - host.getAgeNanos();
            long lagNanos = report.getSnapshot() == 0 ? 0 : cuts.lagNanos(report.getSnapshot(), madeNanos);
            hosts.put(host.getHost(), new Host(report, nowNanos, Math.max(0, lagNanos)));
        }
    }

    NodeMemory memory() {
        return new NodeMemory(
                record.getPeer().getNode(),
                record.getHosts(),
                vitals.getHeapBytes(),
                ledger == null ? List.of() : ledger.getCopiesList(),
                hosts.values().stream().map(Host::report).toList());
    }

    /** A copy that the node lacks reads as empty, in epoch 0. */
    CopyReport copy(int shard) {
        return copies[shard];
    }

    /** Whether its copy follows the log that was last committed to, and is at most a few cuts behind. */
    boolean follows(ShardRecord shard) {
        CopyReport copy = copies[shard.getNumber()];
        return ledger != null
                && copy.getEpoch() >= shard.getLengthEpoch()
                && copy.getSynced() + NEAR_ENTRIES >= shard.getCut().getLength();
    }

    /**
     * One region host's newest report.
     *
     * @param lagNanos how long the first snapshot that the host lacked had been committed when it made the report */
    record Host(HostReport report, long heardNanos, long lagNanos) {}
}

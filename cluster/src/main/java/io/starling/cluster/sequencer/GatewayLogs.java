package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.state.ClusterState;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Beat;
import io.starling.cluster.wire.Commit;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.WriterRecord;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens, advances and seals the gateways' logs, and proves from their beats up to when all writes are settled.
 *
 * <p>The proof waits for every open log. A gateway that stops following the cuts has its log sealed, and the next one
 * that it opens takes no live write from before that moment. So nobody waits long for it, and a false alarm costs only
 * its own writes of that moment.
 */
final class GatewayLogs {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayLogs.class);

    /** With the usual time between cuts and the way to a subscriber, this must leave room within 500 ms. */
    private static final long SILENCE_MICROS = 200_000;
    /** A gateway's silence counts only if it has had this many cuts to answer, for this long. */
    private static final int LEAST_CUTS = 2;

    private static final long LEAST_NANOS = MILLISECONDS.toNanos(50);
    private static final long REFUSING_NANOS = MILLISECONDS.toNanos(300);

    private final ClusterState state;
    private final LedgerDisks disks;
    private final RandomGenerator random;
    private final Map<String, Gateway> gateways = new HashMap<>();

    /** What has been heard from one process. */
    private static final class Gateway {
        final long incarnation;
        /** The beats whose batches are not all committed yet. */
        final ArrayDeque<Beat> uncommitted = new ArrayDeque<>();

        @Nullable
        Beat beat;

        long beatNanos;
        /** The last batch that the beat before named. */
        long sentBefore;
        /** Since when its beats have said that it refuses, if the newest does. */
        long refusingNanos;
        /** Every live write that reached it before it heard of this snapshot is settled. */
        long settled;
        /** The cuts that it has been sent since it last showed that it had heard a new one, and when the first was. */
        int unanswered;

        long unansweredNanos;

        Gateway(long incarnation) {
            this.incarnation = incarnation;
        }

        boolean keepsRefusing(long nowNanos) {
            return beat != null
                    && beat.getRefusing()
                    && beatNanos - refusingNanos > REFUSING_NANOS / 3
                    && nowNanos - beatNanos < REFUSING_NANOS;
        }
    }

    GatewayLogs(ClusterState state, LedgerDisks disks, RandomGenerator random) {
        this.state = state;
        this.disks = disks;
        this.random = random;
        onReconfigured();
    }

    void onReconfigured() {
        Map<String, Gateway> before = new HashMap<>(gateways);
        gateways.clear();
        for (NodeRecord node : state.configuration().gateways()) {
            Gateway known = before.get(Configuration.name(node));
            long incarnation = node.getPeer().getIncarnation();
            gateways.put(
                    Configuration.name(node),
                    known != null && known.incarnation == incarnation ? known : new Gateway(incarnation));
        }
    }

    /** Takes the word of a member. */
    void onBeat(String node, Beat beat, long nowNanos) {
        Gateway gateway = gateways.get(node);
        if (gateway == null) {
            return;
        }
        if (gateway.beat == null || beat.getHeard() > gateway.beat.getHeard()) {
            gateway.unanswered = 0;
        }
        if (gateway.beat == null || !gateway.beat.getRefusing() || nowNanos - gateway.beatNanos > REFUSING_NANOS) {
            gateway.refusingNanos = nowNanos;
        }
        gateway.sentBefore =
                gateway.beat == null || gateway.beat.getWriter() != beat.getWriter() ? 0 : gateway.beat.getSent();
        gateway.beat = beat;
        gateway.beatNanos = nowNanos;
        Beat last = gateway.uncommitted.peekLast();
        if (last != null && last.getWriter() == beat.getWriter() && last.getSent() == beat.getSent()) {
            gateway.uncommitted.removeLast();
        }
        gateway.uncommitted.addLast(beat);
    }

    /** A cut has been sent to every gateway. */
    void onPublished(long nowNanos) {
        for (Gateway gateway : gateways.values()) {
            gateway.unansweredNanos = gateway.unanswered++ == 0 ? nowNanos : gateway.unansweredNanos;
        }
    }

    /** Whether a cut now would commit a batch or open a log. */
    boolean haveNews() {
        for (Map.Entry<String, Gateway> gateway : gateways.entrySet()) {
            WriterRecord log = logOf(gateway.getKey());
            if (wantsNewLog(gateway.getValue(), log)
                    || (log != null
                            && !log.getSealed()
                            && disks.durableLength(log.getId(), log.getLength()) > log.getLength())) {
                return true;
            }
        }
        return false;
    }

    /**
     * Whether the round that began at this time is complete: each gateway that promised to beat in it has, and what it
     * sent is durable. One that is a whole round behind, in either, is not waited for.
     */
    boolean areAllIn(long startNanos, long roundNanos) {
        for (WriterRecord log : state.commit().getWritersList()) {
            Gateway gateway = gateways.get(log.getNode());
            Beat beat = gateway == null ? null : gateway.beat;
            if (gateway == null || beat == null || log.getSealed() || beat.getWriter() != log.getId()) {
                continue;
            }
            long durable = disks.durableLength(log.getId(), log.getLength());
            long earlierNanos = startNanos - gateway.beatNanos;
            boolean awaited = earlierNanos > 0
                    ? earlierNanos <= roundNanos && beat.getContinues()
                    : beat.getSent() > durable && gateway.sentBefore <= durable;
            if (awaited) {
                return false;
            }
        }
        return true;
    }

    boolean areWatched() {
        for (Gateway gateway : gateways.values()) {
            if (gateway.beat != null && gateway.beat.getWatched()) {
                return true;
            }
        }
        return false;
    }

    boolean isAnyRefusing(long nowNanos) {
        for (Gateway gateway : gateways.values()) {
            if (gateway.keepsRefusing(nowNanos)) {
                return true;
            }
        }
        return false;
    }

    /** The gateways that keep refusing live writes. One that has just come back gets a moment to stop. */
    List<String> refusing(long nowNanos) {
        return gateways.entrySet().stream()
                .filter(entry -> entry.getValue().keepsRefusing(nowNanos))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    boolean hasHeardFrom(String node) {
        Gateway gateway = gateways.get(node);
        return gateway != null && gateway.beat != null;
    }

    /** By gateway, when it sent the newest beat that has arrived. */
    Map<String, Long> asked() {
        Map<String, Long> asked = new HashMap<>();
        gateways.forEach((node, gateway) -> {
            if (gateway.beat != null) {
                asked.put(node, gateway.beat.getSentNanos());
            }
        });
        return asked;
    }

    /** The log of the process that is the gateway of this name, if it has had one. */
    @Nullable
    WriterRecord logOf(String node) {
        Gateway gateway = gateways.get(node);
        for (WriterRecord log : state.commit().getWritersList()) {
            if (gateway != null
                    && log.getIncarnation() == gateway.incarnation
                    && log.getNode().equals(node)) {
                return log;
            }
        }
        return null;
    }

    /** Adds the logs and the settled snapshot. The logs of processes that are no gateways any more end by omission. */
    void plan(Commit.Builder commit, long snapshot, long roundMicros, long nowNanos) {
        long settled = state.snapshot();
        for (NodeRecord member : state.configuration().gateways()) {
            String node = Configuration.name(member);
            Gateway gateway = gateways.get(node);
            WriterRecord log = logOf(node);
            if (gateway == null) {
                continue;
            }
            if (wantsNewLog(gateway, log)) {
                commit.addWritersBuilder()
                        .setId(random.nextLong() | 1)
                        .setNode(node)
                        .setIncarnation(gateway.incarnation)
                        .setOpened(state.number() + 1);
            } else if (log != null && !log.getSealed() && isSilent(gateway, snapshot - 2 * roundMicros, nowNanos)) {
                LOG.info("Sealing the log of {}, which does not follow the cuts", node);
                commit.addWriters(log.toBuilder().setSealed(true));
            } else if (log != null && !log.getSealed()) {
                long length = disks.durableLength(log.getId(), log.getLength());
                commit.addWriters(log.toBuilder().setLength(length));
                settled = Math.min(settled, settledAt(gateway, log.getId(), length));
            } else if (log != null) {
                commit.addWriters(log);
            }
        }
        commit.setSettled(Math.max(settled, state.commit().getSettled()));
        for (WriterRecord.Builder log : commit.getWritersBuilderList()) {
            if (log.getOpened() > state.number()) {
                log.setFloor(commit.getSettled());
            }
        }
    }

    /** Follows each entry. */
    void onCommitted() {
        gateways.forEach((node, gateway) -> {
            WriterRecord log = logOf(node);
            if (log == null || log.getSealed()) {
                gateway.uncommitted.clear();
                return;
            }
            gateway.settled = settledAt(gateway, log.getId(), log.getLength());
            gateway.uncommitted.removeIf(beat -> beat.getWriter() != log.getId() || beat.getSent() <= log.getLength());
        });
    }

    private static long settledAt(Gateway gateway, long writer, long length) {
        long settled = gateway.settled;
        for (Beat beat : gateway.uncommitted) {
            if (beat.getWriter() == writer && beat.getSent() <= length) {
                settled = Math.max(settled, beat.getPacked());
            }
        }
        return settled;
    }

    /** Only a gateway that follows the cuts gets one, or it would be sealed again at once. */
    private static boolean wantsNewLog(Gateway gateway, @Nullable WriterRecord log) {
        Beat beat = gateway.beat;
        return beat != null && gateway.unanswered <= 1 && (log == null || log.getId() == beat.getEnded());
    }

    /** A new leader has heard no beat, but the gateway was no further than the others were told. */
    private boolean isSilent(Gateway gateway, long snapshot, long nowNanos) {
        long heard = Math.max(
                gateway.beat == null ? 0 : gateway.beat.getHeard(),
                state.commit().getSettled());
        return snapshot - heard > SILENCE_MICROS
                && gateway.unanswered >= LEAST_CUTS
                && nowNanos - gateway.unansweredNanos >= LEAST_NANOS;
    }
}

package io.starling.cluster.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Beat;
import io.starling.cluster.wire.Commit;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.WriterRecord;
import io.starling.model.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens, advances and seals the gateways' logs, and proves from their beats up to when all writes are settled.
 *
 * <p>The proof waits for every open log. A gateway that stops following the cuts or trails the others, or whose batches
 * alone do not reach the disks, has its log sealed. The next one that it opens takes no live write from before that
 * moment. So nobody waits long for it, and a false alarm costs only its own writes of that moment.
 */
final class GatewayLogs {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayLogs.class);

    /** With the usual time between cuts and the way to a subscriber, this must leave room within 500 ms. */
    private static final long PATIENCE_MICROS = 200_000;
    /** A gateway's silence counts only if it has had this many cuts to answer, for this long. */
    private static final int LEAST_CUTS = 2;

    private static final long LEAST_NANOS = MILLISECONDS.toNanos(50);

    /** A gateway that answers so much later than most would alone bring all results close to being stale. */
    private static final long TRAILING_NANOS = MILLISECONDS.toNanos(300);

    private final ClusterState state;
    private final LedgerDisks disks;
    private final RandomGenerator random;
    private final Map<String, Gateway> gateways = new HashMap<>();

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
        if (gateway != null) {
            gateway.onBeat(beat, nowNanos);
        }
    }

    /** A cut has been sent to every gateway. */
    void onPublished(long nowNanos) {
        gateways.values().forEach(gateway -> gateway.onPublished(state.snapshot(), nowNanos));
    }

    /** Whether it gets no log for as long as it stays so late. */
    boolean keepsTrailing(String node) {
        Gateway gateway = gateways.get(node);
        return gateway != null && gateway.keepsTrailing();
    }

    /** If a cut now would commit a batch, open a log or pass a barrier: when the newest beat that it serves arrived. */
    OptionalLong readyNanos(long nowNanos) {
        OptionalLong newest = OptionalLong.empty();
        for (Map.Entry<String, Gateway> gateway : gateways.entrySet()) {
            WriterRecord log = logOf(gateway.getKey());
            long durable = log == null || log.getSealed() ? 0 : disks.durableLength(log.getId(), log.getLength());
            OptionalLong own = gateway.getValue().readyNanos(log, durable, nowNanos);
            if (own.isPresent() && (newest.isEmpty() || own.getAsLong() - newest.getAsLong() > 0)) {
                newest = own;
            }
        }
        return newest;
    }

    /** Whether the round that began at this time waits for no gateway. */
    boolean areAllIn(long startNanos, long roundNanos) {
        for (WriterRecord log : state.commit().getWritersList()) {
            Gateway gateway = gateways.get(log.getNode());
            if (gateway != null
                    && !log.getSealed()
                    && gateway.isAwaited(
                            log, disks.durableLength(log.getId(), log.getLength()), startNanos, roundNanos)) {
                return false;
            }
        }
        return true;
    }

    /** Whether an open log and the newest beat of its gateway pass the test. */
    boolean anyOpen(BiPredicate<WriterRecord, Beat> test) {
        for (WriterRecord log : state.commit().getWritersList()) {
            Gateway gateway = gateways.get(log.getNode());
            Beat beat = gateway == null || log.getSealed() ? null : gateway.beat();
            if (beat != null && test.test(log, beat)) {
                return true;
            }
        }
        return false;
    }

    long doubtNanos() {
        long most = 0;
        for (WriterRecord log : state.commit().getWritersList()) {
            Gateway gateway = gateways.get(log.getNode());
            Beat beat = gateway == null || log.getSealed() ? null : gateway.beat();
            most = beat == null ? most : Math.max(most, beat.getDoubtNanos());
        }
        return most;
    }

    boolean areWatched() {
        for (Gateway gateway : gateways.values()) {
            Beat beat = gateway.beat();
            if (beat != null && beat.getWatched()) {
                return true;
            }
        }
        return false;
    }

    List<String> trailing() {
        return gateways.keySet().stream().filter(this::keepsTrailing).sorted().toList();
    }

    boolean hasHeardFrom(String node) {
        Gateway gateway = gateways.get(node);
        return gateway != null && gateway.beat() != null;
    }

    /** By gateway, when it sent the newest beat that has arrived. The cut that is being proposed answers those. */
    Map<String, Long> takeAsked() {
        Map<String, Long> asked = new HashMap<>();
        gateways.forEach((node, gateway) -> {
            Beat beat = gateway.beat();
            if (beat != null) {
                asked.put(node, beat.getSentNanos());
                gateway.onProposed();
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
        compareAnswers(nowNanos);
        long settled = state.snapshot();
        boolean anyGrows = false;
        for (WriterRecord log : state.commit().getWritersList()) {
            anyGrows |= !log.getSealed() && disks.durableLength(log.getId(), log.getLength()) > log.getLength();
        }
        for (NodeRecord member : state.configuration().gateways()) {
            String node = Configuration.name(member);
            Gateway gateway = gateways.get(node);
            WriterRecord log = logOf(node);
            if (gateway == null) {
                continue;
            }
            if (gateway.wantsNewLog(log, nowNanos)) {
                commit.addWritersBuilder()
                        .setId(random.nextLong() | 1)
                        .setNode(node)
                        .setIncarnation(gateway.incarnation)
                        .setOpened(state.number() + 1);
            } else if (log != null && !log.getSealed()) {
                long length = mayGrow(log, gateway, snapshot)
                        ? disks.durableLength(log.getId(), log.getLength())
                        : log.getLength();
                boolean silent = gateway.trails(nowNanos) || isSilent(gateway, snapshot - 2 * roundMicros, nowNanos);
                if (silent
                        || gateway.countPassedOver(log, length, anyGrows) * roundMicros
                                > PATIENCE_MICROS + gateway.allowanceMicros()) {
                    LOG.info(
                            "Sealing the log of {}, which does not {}",
                            node,
                            silent ? "follow the cuts" : "reach the ledger");
                    commit.addWriters(log.toBuilder().setSealed(true));
                } else {
                    commit.addWriters(log.toBuilder().setLength(length));
                    settled = Math.min(settled, gateway.settledAt(log.getId(), length));
                }
            } else if (log != null) {
                commit.addWriters(log);
            }
        }
        commit.setSettled(Math.max(settled, state.commit().getSettled()));
        for (WriterRecord.Builder log : commit.getWritersBuilderList()) {
            if (log.getOpened() > state.number()) {
                log.setFloor(commit.getSettled());
            }
            Invariant.check(
                    state.configuration().isMember(log.getNode(), log.getIncarnation()),
                    "The log of %s would outlive its process",
                    log.getNode());
        }
    }

    /** Follows each cut. */
    void onCommitted() {
        gateways.forEach((node, gateway) -> gateway.onCommitted(logOf(node)));
    }

    /** Where half are late, the fault is the leader's or everybody's, and sealing would only refuse more writes. */
    private void compareAnswers(long nowNanos) {
        long[] answerNanos = gateways.values().stream()
                .mapToLong(gateway -> gateway.answers.presentNanos(nowNanos))
                .sorted()
                .toArray();
        gateways.values()
                .forEach(gateway -> gateway.tolerate(TRAILING_NANOS + 2 * answerNanos[answerNanos.length / 2]));
    }

    /**
     * A gateway that gives its log up tells its callers the last snapshot at which their writes may apply. That holds for a
     * leader that has had no beat too, since nothing is settled past what the gateway of an open log has heard of.
     */
    private boolean mayGrow(WriterRecord log, Gateway gateway, long snapshot) {
        return snapshot
                <= Snapshots.lastForBatch(
                        Math.max(gateway.heardWith(log), state.commit().getSettled()));
    }

    /** A new leader has heard no beat, but the gateway was no further than the others were told. */
    private boolean isSilent(Gateway gateway, long snapshot, long nowNanos) {
        Beat beat = gateway.beat();
        long heard = Math.max(beat == null ? 0 : beat.getHeard(), state.commit().getSettled());
        return snapshot - heard > PATIENCE_MICROS && gateway.hasIgnored(LEAST_CUTS, LEAST_NANOS, nowNanos);
    }
}

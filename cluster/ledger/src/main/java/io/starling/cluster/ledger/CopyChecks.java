package io.starling.cluster.ledger;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.table.TableDigest;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.ComparisonAsk;
import io.starling.cluster.wire.CopyDigest;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.LedgerReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds copies of a shard that differ, which only a bug or failing hardware can bring about. The shards take turns by
 * snapshot time, so all copies of one digest the same step without being asked. Each sends its digest to the others, and
 * judges only itself.
 *
 * <p>A clone has the faults of its source, so the two share one vote until a comparison has confirmed the clone. It asks
 * for that at once, and until then nobody gives up another copy in favour of it.
 */
final class CopyChecks {
    private static final Logger LOG = LoggerFactory.getLogger(CopyChecks.class);

    /** Of three. A fourth copy is on its way to take the place of one, and may be waiting for its image. */
    private static final int MAJORITY = 2;

    private static final long TURN_MICROS = 250_000;

    /** A few milliseconds' work. */
    private static final int SLOTS_PER_TICK = 32_768;

    /** While rounds come, they share a tick's work, so that none waits long behind it. */
    private static final int SLOTS_PER_ROUND = SLOTS_PER_TICK / 8;

    /** A larger table sits out turns, so that the cost does not grow with the fleet. */
    private static final int SLOTS_PER_TURN = 16_384;

    private static final long NAMED_NANOS = MINUTES.toNanos(10);

    private final Env env;
    private final ShardCopies copies;
    private final Disputes disputes;
    private final Consumer<ShardCopy> discard;
    private final DoubleConsumer confirmedCounter;
    private final DoubleConsumer discardedCounter;
    private final List<Check> checks =
            Stream.generate(Check::new).limit(Shards.COUNT).toList();

    // Since the last tick, the slots that rounds have had time for, and those that they found to digest.
    private int offeredSlots;
    private int digestedSlots;

    private int lastAsked;
    private long discarded;
    private long discardedAt;
    private long discardedNanos;

    /** It outlives a discarded copy, whose peers may still ask for the digest. */
    private static final class Check {
        final Map<String, CopyDigest> ofPeers = new HashMap<>();
        CopyDigest own = CopyDigest.getDefaultInstance();

        /** The copy whose digest is being made or awaits its verdict. */
        @Nullable
        ShardCopy copy;

        @Nullable
        TableDigest making;

        long step;

        /** The table that was digested has this source. */
        String clonedFrom = "";

        /** The snapshot at which a clone last wanted a comparison. */
        long asked;
    }

    CopyChecks(Env env, ShardCopies copies, Disputes disputes, Consumer<ShardCopy> discard) {
        this.disputes = disputes;
        this.env = env;
        this.copies = copies;
        this.discard = discard;
        confirmedCounter = env.meters()
                .counter("ledger_copies_confirmed_total", "Times that a copy matched the majority of its shard's.");
        discardedCounter = env.meters()
                .counter("ledger_copies_discarded_total", "Copies that differed from the majority of their shard's.");
    }

    /** Several threads may call it at once, each for its own shards. */
    void onStepTaken(ShardCopy copy, long previousSnapshot, int level) {
        Check check = checks.get(copy.shard);
        boolean asked = previousSnapshot < check.asked && check.asked <= copy.snapshot;
        if (asked || hasTurn(copy, previousSnapshot)) {
            stop(check);
            check.copy = copy;
            check.step = copy.step;
            check.clonedFrom = copy.table.clonedFrom;
            check.making = new TableDigest(copy.table, level);
        }
    }

    private static boolean hasTurn(ShardCopy copy, long previousSnapshot) {
        long turn = copy.snapshot / TURN_MICROS;
        if (turn % Shards.COUNT != copy.shard || turn == previousSnapshot / TURN_MICROS) {
            return false;
        }
        // A power of two, so that copies of different sizes still share turns.
        int rounds = Integer.highestOneBit(1 + copy.table.slots() / SLOTS_PER_TURN);
        return (turn / Shards.COUNT + copy.shard) % rounds == 0;
    }

    /**
     * Of two clones that ask together, all copies go by the one that names the earlier snapshot. Each passes it on, since
     * one link between them may be bad.
     */
    void onAsk(ComparisonAsk ask) {
        ShardCopy copy = copies.get(ask.getShard());
        if (copy == null || ask.getSnapshot() <= copy.snapshot) {
            return;
        }
        Check check = checks.get(copy.shard);
        if (check.asked <= copy.snapshot || ask.getSnapshot() < check.asked) {
            check.asked = ask.getSnapshot();
            copy.peers.forEach(
                    peer -> Mail.toLedger(env, peer, LedgerMessage.newBuilder().setComparisonAsk(ask)));
        }
    }

    void onDigest(Address from, CopyDigest digest) {
        ShardCopy copy = copies.get(digest.getShard());
        if (copy != null && copy.peers.contains(from.node())) {
            Check check = checks.get(copy.shard);
            check.ofPeers.keySet().retainAll(copy.peers);
            check.ofPeers.put(from.node(), digest);
            if (digest.getAsks() && digest.getStep() == check.own.getStep()) {
                send(from.node(), check.own);
            }
        }
    }

    /** The lane has been told to delete the copy's files. */
    void onDeleted(int shard) {
        disputes.end(shard);
    }

    /** An image of such a copy would only give it a majority of its own making. */
    boolean isInDoubt(int shard) {
        return disputes.has(shard);
    }

    void tick(long newestSnapshot) {
        int slots = SLOTS_PER_TICK - offeredSlots;
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            Check check = checks.get(shard);
            ShardCopy copy = check.copy;
            if (copy == null || copy != copies.get(shard)) {
                stop(check);
                if (copies.any(shard) == null) {
                    disputes.end(shard);
                }
            } else if (check.making != null) {
                slots -= advance(check, copy, check.making, slots);
            } else {
                judge(check, copy);
            }
        }
        askForVerdicts(newestSnapshot, slots + offeredSlots - digestedSlots);
        offeredSlots = 0;
        digestedSlots = 0;
    }

    void onRoundDone() {
        int slots = Math.min(SLOTS_PER_ROUND, SLOTS_PER_TICK - offeredSlots);
        offeredSlots += slots;
        for (int shard = 0; shard < Shards.COUNT && slots > 0; shard++) {
            Check check = checks.get(shard);
            if (check.making != null && check.copy != null && check.copy == copies.get(shard)) {
                int taken = advance(check, check.copy, check.making, slots);
                slots -= taken;
                digestedSlots += taken;
            }
        }
    }

    /** Asks for about as much as this tick had time to spare for, so that digests do not pile up. */
    private void askForVerdicts(long newestSnapshot, int spareSlots) {
        int slots = spareSlots;
        for (int i = 0; i < Shards.COUNT && slots > 0; i++) {
            lastAsked = (lastAsked + 1) % Shards.COUNT;
            ShardCopy copy = copies.get(lastAsked);
            Check check = checks.get(lastAsked);
            if (copy != null
                    && (!copy.table.clonedFrom.isEmpty() || disputes.has(copy.shard))
                    && check.making == null
                    && copy.snapshot - check.asked > NANOSECONDS.toMicros(Disputes.UNDECIDED_NANOS)) {
                onAsk(ComparisonAsk.newBuilder()
                        .setShard(copy.shard)
                        .setSnapshot(Math.max(newestSnapshot, copy.snapshot) + TURN_MICROS)
                        .build());
                slots -= copy.table.slots();
            }
        }
    }

    void describe(LedgerReport.Builder report) {
        long now = env.nanos();
        report.setDisputed(disputes.overdue());
        discarded = now - discardedNanos < NAMED_NANOS ? discarded : 0;
        report.setDiscarded(discarded).setDiscardedAt(discardedAt);
    }

    private int advance(Check check, ShardCopy copy, TableDigest making, int mostSlots) {
        int slots = making.advance(mostSlots);
        if (making.isWhole()) {
            making.close();
            check.making = null;
            check.own = CopyDigest.newBuilder()
                    .setShard(copy.shard)
                    .setStep(check.step)
                    .setDigest(making.value())
                    .setClonedFrom(check.clonedFrom)
                    .build();
            copy.peers.forEach(peer -> send(peer, check.own));
        }
        return slots;
    }

    private void judge(Check check, ShardCopy copy) {
        Map<Long, Set<String>> votes = new HashMap<>();
        Set<String> forOwn = vote(votes, env.self().node(), check.own);
        List<String> unheard = new ArrayList<>();
        boolean vouchedFor = false;
        for (String peer : copy.peers) {
            CopyDigest heard = check.ofPeers.get(peer);
            if (heard != null && heard.getStep() == check.step) {
                vote(votes, peer, heard);
                vouchedFor |= heard.getConfirmed() && heard.getDigest() == check.own.getDigest();
            } else {
                unheard.add(peer);
            }
        }
        boolean unanimous = votes.size() == 1 && unheard.isEmpty() && !copy.peers.isEmpty();
        if (unanimous || vouchedFor || forOwn.size() >= MAJORITY) {
            if (copy.installed < check.step) {
                copy.table.clonedFrom = "";
            }
            confirmedCounter.accept(1);
            disputes.end(copy.shard);
            check.own = check.own.toBuilder().setConfirmed(true).build();
            copy.peers.forEach(peer -> send(peer, check.own));
            stop(check);
        } else if (votes.values().stream().anyMatch(voters -> voters.size() >= MAJORITY)) {
            LOG.error(
                    "This copy of shard {} differs from those of {} at step {}, so it is replaced.",
                    copy.shard,
                    copy.peers,
                    check.step);
            discardedCounter.accept(1);
            discarded |= Masks.of(copy.shard);
            discardedAt = Math.max(discardedAt + 1, copy.snapshot);
            discardedNanos = env.nanos();
            disputes.begin(copy.shard); // A restart would bring the table back, until its files are gone.
            discard.accept(copy);
        } else if (votes.size() > 1) {
            if (!disputes.has(copy.shard)) {
                LOG.error("The copies of shard {} differ at step {}.", copy.shard, check.step);
                disputes.begin(copy.shard);
                check.asked =
                        Math.max(check.asked, copy.snapshot); // A further comparison must not outdate this one yet.
            }
            unheard.forEach(
                    peer -> send(peer, check.own.toBuilder().setAsks(true).build()));
        }
    }

    /** Returns all who have voted for this digest. */
    private static Set<String> vote(Map<Long, Set<String>> votes, String node, CopyDigest digest) {
        Set<String> voters = votes.computeIfAbsent(digest.getDigest(), unused -> new HashSet<>());
        voters.add(digest.getClonedFrom().isEmpty() ? node : digest.getClonedFrom());
        return voters;
    }

    private static void stop(Check check) {
        if (check.making != null) {
            check.making.close();
        }
        check.making = null;
        check.copy = null;
    }

    private void send(String peer, CopyDigest digest) {
        Mail.toLedger(env, peer, LedgerMessage.newBuilder().setDigest(digest));
    }
}

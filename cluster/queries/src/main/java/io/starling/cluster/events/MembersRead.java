package io.starling.cluster.events;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.starling.cluster.copies.Mail;
import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.timeline.Timeline;
import io.starling.cluster.wire.FenceMessage;
import io.starling.cluster.wire.MembersAsk;
import io.starling.cluster.wire.ShardMembers;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Reads a fence's members. Tables keep no old versions, so it names a snapshot a little ahead, at which one copy of each
 * shard sets them aside. If one misses that, or has not settled, it tries a later snapshot.
 *
 * <p>All who ask for one fence while it waits in its line share it.
 */
final class MembersRead extends Lookup {
    private static final long FIRST_LEAD_MICROS = MILLISECONDS.toMicros(20);
    private static final int MOST_DOUBLINGS = 4;

    /** A reply may start a thread. */
    private static final long NANOS_PER_REPLY = 100_000;

    /** A load of many fences keeps the tables scanning for long. */
    private static final long SETTLING_NANOS = SECONDS.toNanos(30);

    private final String fence;
    private final List<Reply<Optional<FencePort.Visitors>>> replies = new ArrayList<>(1);

    /** By node, the shards that are not complete. */
    private final Map<String, List<Integer>> awaited = new TreeMap<>();

    private final Set<String> shunned = new TreeSet<>();
    private final int[] counts = new int[Shards.COUNT];
    private VisitorList visitors = new VisitorList();
    private int attempts;

    /** How many of the last attempts in a row a copy has missed. */
    private int misses;

    /** 0 between attempts. */
    private long snapshot;

    private long expectedNanos;

    /** When the last of its callers came. */
    private long lastAskedNanos = arrivedNanos;

    MembersRead(FenceReads reads, String fence, Reply<Optional<FencePort.Visitors>> reply) {
        super(reads, SpacePrefix.spaceOf(fence));
        this.fence = fence;
        replies.add(reply);
    }

    @Override
    int callers() {
        replies.removeIf(Reply::isAbandoned);
        return replies.size();
    }

    @Override
    Object subject() {
        return fence;
    }

    @Override
    void absorb(Lookup same) {
        replies.addAll(((MembersRead) same).replies);
        lastAskedNanos = same.arrivedNanos;
    }

    @Override
    void onAnswerAhead(String node, long nowNanos) {
        if (awaited.containsKey(node)) {
            heardNanos = nowNanos;
            expectedNanos = nowNanos;
        }
    }

    @Override
    void proceed(long nowNanos) {
        if (snapshot == 0 && attempts > 0 && nowNanos - arrivedNanos > SETTLING_NANOS) {
            fail(
                    misses > 0
                            ? "The ledger has no room for more reads of members now. Try again shortly."
                            : "The cluster is still finding the members of new or changed fences. Try again shortly.");
        } else if (snapshot == 0) {
            attempt(nowNanos);
        } else if (reads.newest < snapshot) {
            expectedNanos = nowNanos;
            reads.barrier.want();
        } else if (nowNanos - expectedNanos > HEDGE_NANOS << Math.min(attempts, MOST_DOUBLINGS)) {
            shunned.addAll(awaited.keySet());
            forget();
        }
    }

    @Override
    void onAnswer(String node, FenceMessage answer, long nowNanos) {
        List<Integer> shards = awaited.get(node);
        if (answer.getMembersResult().getToken() != lastToken || shards == null) {
            return;
        }
        heardNanos = nowNanos;
        expectedNanos = nowNanos;
        for (ShardMembers part : answer.getMembersResult().getShardsList()) {
            switch (part.getState()) {
                case HELD -> take(part, shards);
                case NO_FENCE -> finish(Optional.empty());
                case UNSETTLED -> {
                    misses = 0;
                    forget();
                }
                default -> {
                    misses++;
                    shunned.add(node);
                    forget();
                }
            }
            if (snapshot == 0) {
                return;
            }
        }
        if (!shards.isEmpty()) {
            askFor(node, shards);
            return;
        }
        awaited.remove(node);
        if (awaited.isEmpty()) {
            long cut = answer.getMembersResult().getShards(0).getSnapshot();
            int missingMillis =
                    Timeline.missingMillis(lastAskedNanos, reads.timeline.answersPingsThrough(space, cut, nowNanos));
            finish(Optional.of(visitors.at(cut, reads.timeline.isStale(space, cut, nowNanos), missingMillis)));
        }
    }

    private void take(ShardMembers part, List<Integer> shards) {
        int shard = part.getShard();
        if (part.getSkip() == counts[shard]) {
            counts[shard] += part.getMembersCount();
            reads.env.room().charge(visitors.add(shard, part.getMembersList()));
        }
        if (counts[shard] >= part.getTotal()) {
            shards.remove(Integer.valueOf(shard));
        }
        if (visitors.heldBytes() > Mail.ENOUGH_BYTES && reads.env.room().isShort()) {
            fail("The node has no memory for so many members now. Try again later.");
        }
    }

    private void attempt(long nowNanos) {
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            Optional<String> node = reads.shardMap.reader(shard, attempts, shunned);
            if (node.isEmpty()) {
                forget();
                return;
            }
            awaited.computeIfAbsent(node.get(), key -> new ArrayList<>()).add(shard);
        }
        nextToken();
        expectedNanos = nowNanos;
        snapshot = reads.newest + (FIRST_LEAD_MICROS << Math.min(attempts++, MOST_DOUBLINGS));
        snapshot = misses > 1 ? Snapshots.meetingFrom(snapshot) : snapshot;
        awaited.forEach(this::askFor);
        reads.barrier.want();
    }

    private void askFor(String node, List<Integer> shards) {
        var ask = MembersAsk.newBuilder().setToken(lastToken).setFence(fence).setSnapshot(snapshot);
        shards.forEach(shard -> ask.addShards(shard).addSkips(counts[shard]));
        ask(node, FenceMessage.newBuilder().setMembersAsk(ask));
    }

    /** Ends the attempt, also at the nodes that may still keep members for it. */
    private void forget() {
        if (snapshot != 0) {
            awaited.keySet().forEach(node -> askFor(node, List.of()));
        }
        reads.env.room().charge(-visitors.heldBytes());
        visitors = new VisitorList();
        awaited.clear();
        Arrays.fill(counts, 0);
        snapshot = 0;
    }

    private void finish(Optional<FencePort.Visitors> found) {
        over = true;
        tellAll(reply -> reply.done(found), visitors.heldBytes());
        forget();
    }

    @Override
    void fail(String reason) {
        over = true;
        forget();
        tellAll(reply -> reply.unavailable(reason), 0);
    }

    /** The bytes stay charged until the last caller has them. */
    private void tellAll(Consumer<Reply<Optional<FencePort.Visitors>>> outcome, long bytes) {
        if (replies.size() <= 1) {
            replies.forEach(outcome);
            return;
        }
        reads.env.room().charge(bytes);
        replies.forEach(reply -> reads.sidework.add(space, NANOS_PER_REPLY, () -> outcome.accept(reply)));
        reads.sidework.add(space, 0, () -> reads.env.room().charge(-bytes));
    }
}

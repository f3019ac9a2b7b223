package io.starling.cluster.queries.oneshots;

import io.starling.cluster.cuts.ReadBarrier;
import io.starling.cluster.env.Env;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Reply;
import io.starling.cluster.queries.limits.Commons;
import io.starling.cluster.queries.limits.SharedCount;
import io.starling.cluster.queries.limits.SharedRoom;
import io.starling.cluster.queries.plans.Audience;
import io.starling.cluster.queries.plans.FirstResultPace;
import io.starling.cluster.queries.plans.Plans;
import io.starling.cluster.queries.plans.Request;
import io.starling.cluster.queries.plans.Search;
import io.starling.cluster.queries.plans.Touched;
import io.starling.cluster.timeline.Timeline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;

/**
 * Answers one-shot queries. Each starts with the next cut, without waiting for its read barrier. Its answer then nearly
 * always passes the barrier when that comes, and is asked for again if not.
 */
public final class OneShots implements Audience {
    private static final int MOST_PENDING = 20_000;

    /** Only the oldest are looked at in each cut, so that lateness makes no more work. */
    private static final int MOST_HURRIED = 32;

    private static final int HEAP_PARTS = 6;
    static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long BYTES_PER_SECOND = 128 << 20;

    private static final String NO_ANSWER = "The query's regions did not answer in time. Try again.";
    private static final String NO_TURN =
            "The query has waited too long behind its space's other large ones. Try again soon, or ask for less.";

    private final Env env;
    private final Timeline timeline;
    private final ReadBarrier barrier;
    private final Plans plans;
    private final SharedRoom room;
    private final SharedCount pendingOfNode;
    private final FirstResultPace pace;
    private final Touched touched = new Touched();
    private final DoubleConsumer seconds;
    private final DoubleConsumer failures;
    private final Set<OneShot> pending = new LinkedHashSet<>();
    private final List<OneShot> unstarted = new ArrayList<>();
    private final LargeStarts large = new LargeStarts(shot -> !pending.contains(shot));
    private final ArrayDeque<OneShot> awaitingBarrier = new ArrayDeque<>();
    private final ArrayDeque<OneShot> decided = new ArrayDeque<>();
    private final List<OneShot> awaitingLists = new ArrayList<>();

    /** What the unsent answers take, with those of batches. */
    private long answerBytes;

    public OneShots(Env env, Timeline timeline, ReadBarrier barrier, Plans plans, Commons commons) {
        this.env = env;
        this.timeline = timeline;
        this.barrier = barrier;
        this.plans = plans;
        room = commons.room(Commons.Room.ONE_SHOTS, env.room(), HEAP_PARTS);
        pendingOfNode = commons.count(Commons.Calls.ONE_SHOTS, MOST_PENDING);
        pace = new FirstResultPace(env.nanos());
        seconds = env.meters().histogram("one_shot_seconds", "From a one-shot query's arrival to its answer.");
        failures = env.meters().counter("one_shots_refused_total", "One-shot queries that got no answer.");
    }

    public boolean isEmpty() {
        return pending.isEmpty();
    }

    /**
     * Comes on the caller's thread, so that nothing waits for the actor uncounted. Returns the bytes that it has charged until
     * {@link #add}, which must follow, or else has refused the query.
     */
    public OptionalLong admit(Request request, Reply<Answers> reply) {
        long bytes = request.search().heapBytes();
        boolean tooMany = !pendingOfNode.add(request.search().space, 1);
        if (!tooMany && mayWait(bytes)) {
            room.charge(bytes);
            return OptionalLong.of(bytes);
        }
        pendingOfNode.giveBack(request.search().space, 1);
        failures.accept(1);
        reply.unavailable(
                tooMany
                        ? "The node has " + MOST_PENDING + " queries under way, which is its limit. Try again soon."
                        : lackOfMemory());
        return OptionalLong.empty();
    }

    /** Whether so much may wait for the actor. That may end a large batch for a small call. */
    boolean mayWait(long bytes) {
        return bytes <= QueryRoom.LARGE_BYTES || room.fits(bytes);
    }

    public void add(Request request, Reply<Answers> reply, long arrivedNanos) {
        OneShot shot = new OneShot(this, request, reply, arrivedNanos);
        Optional<String> refusal = timeline.lease.refusal(env.nanos());
        long bytes = plans.moreBytesFor(request, null);
        pending.add(shot);
        if (refusal.isPresent()) {
            fail(shot, refusal.get());
        } else if (!room.fits(bytes) && !mayOverdraw(request.search().space, bytes)) {
            fail(shot, lackOfMemory());
        } else {
            hold(shot, bytes);
            awaitingBarrier.add(shot);
            if (LargeStarts.isLarge(shot)) {
                large.add(shot);
            } else {
                unstarted.add(shot);
            }
        }
    }

    /** Many ordinary queries can fill the room too. They must not keep out those of a space that asks little. */
    private boolean mayOverdraw(int space, long bytes) {
        return bytes <= Math.min(QueryRoom.LARGE_BYTES, room.spareBytes(false)) && pendingOfNode.hasFew(space);
    }

    public void onCut() {
        if (pending.isEmpty() && awaitingBarrier.isEmpty()) {
            return;
        }
        pending.stream().limit(MOST_HURRIED).forEach(plans::hurry);
        while (!awaitingBarrier.isEmpty() && barrier.hasPassed(awaitingBarrier.getFirst().arrivedNanos)) {
            OneShot shot = awaitingBarrier.removeFirst();
            shot.floor = barrier.floor();
            decided.add(shot);
        }
        reply();
        large.take(env.nanos(), unstarted::add);
        for (OneShot shot : unstarted) {
            if (pending.contains(shot)) {
                shot.clear();
                plans.open(shot, shot.request, 0);
            }
        }
        unstarted.clear();
    }

    /** Replies to those whose outcome is known. */
    public void reply() {
        plans.publish(this);
        decided.addAll(awaitingLists);
        awaitingLists.clear();
        while (!decided.isEmpty()) {
            OneShot shot = decided.remove();
            if (!shot.failure.isEmpty()) {
                fail(shot, shot.failure);
            } else if (shot.snapshot != 0 && shot.snapshot < shot.floor) {
                shot.snapshot = 0;
                unstarted.add(shot);
            } else if (shot.snapshot != 0 && shot.floor != 0) {
                answer(shot);
            }
        }
        while (room.isOverdrawn() && !pending.isEmpty()) {
            fail(Collections.max(pending, Comparator.comparingLong(OneShots::bytesOf)), lackOfMemory());
        }
    }

    private void answer(OneShot shot) {
        long now = env.nanos();
        Search search = shot.request.search();
        var verdicts = new Verdicts(timeline, search.space, shot.reply.isShownIds(), shot.arrivedNanos, now);
        if (shot.snapshot > verdicts.through()) {
            awaitingLists.add(shot);
        } else if (pending.contains(shot)) {
            Answers answers = AnswerParts.of(new ArrayList<>(shot.changes), shot, search, shot.snapshot, verdicts);
            finish(shot);
            seconds.accept((now - shot.arrivedNanos) / 1e9);
            shot.reply.done(answers);
        }
    }

    /** Gives up on those that have waited too long, and on those whose caller has gone. */
    public void tick() {
        long now = env.nanos();
        Optional<String> refusal = timeline.lease.refusal(now);
        for (OneShot shot : List.copyOf(pending)) {
            if (shot.reply.isAbandoned()) {
                finish(shot);
            } else if (refusal.isPresent() || now - shot.advancedNanos > PATIENCE_NANOS) {
                fail(shot, refusal.orElse(shot.awaitsTurn ? NO_TURN : NO_ANSWER));
            }
        }
        large.tidy();
        unstarted.removeIf(shot -> !pending.contains(shot));
        awaitingBarrier.removeIf(shot -> !pending.contains(shot));
    }

    @Override
    public SharedRoom room() {
        return room;
    }

    /** Plans are charged for the worst case, so a room that is overdrawn by them alone may still answer. */
    @Override
    public boolean isReading() {
        return answerBytes <= room.limitBytes() / 2 || !room.isOverdrawn();
    }

    @Override
    public void onChange(int number, long snapshot, byte[] change, int offset, int length) {
        throw new IllegalStateException("A one-shot query got a change after its answer");
    }

    @Override
    public Touched touched() {
        return touched;
    }

    @Override
    public FirstResultPace pace() {
        return pace;
    }

    @Override
    public long firstBytesPerSecond() {
        return BYTES_PER_SECOND;
    }

    void onPiece(OneShot shot, int bytes) {
        hold(shot, bytes);
        if (shot.heldBytes > shot.mostPiecesBytes) {
            shot.mostPiecesBytes = shot.heldBytes;
            shot.advancedNanos = env.nanos();
        }
    }

    void onOutcome(OneShot shot) {
        decided.add(shot);
    }

    void hold(OneShot shot, long bytes) {
        shot.heldBytes += bytes;
        hold(bytes);
    }

    void hold(long bytes) {
        answerBytes += bytes;
        room.charge(bytes);
    }

    /** By the next cut, the answers that took its room have been sent or refused. */
    void onLeftBehind(OneShot shot) {
        unstarted.add(shot);
    }

    long largestBytes() {
        return pending.stream().mapToLong(OneShots::bytesOf).max().orElse(0);
    }

    private static long bytesOf(OneShot shot) {
        return shot.heldBytes + shot.bytes();
    }

    String lackOfMemory() {
        return "The queries under way would exceed " + room.limitMiB() + " MiB. Try again soon, or ask for less.";
    }

    /** Returns false if it had been finished before. */
    private boolean finish(OneShot shot) {
        plans.close(shot);
        shot.changes.clear(); // It may stay in a queue for a while.
        hold(shot, -shot.heldBytes);
        boolean wasPending = pending.remove(shot);
        pendingOfNode.giveBack(shot.request.search().space, wasPending ? 1 : 0);
        return wasPending;
    }

    private void fail(OneShot shot, String reason) {
        if (finish(shot)) {
            failures.accept(1);
            shot.reply.unavailable(reason);
        }
    }
}

package io.starling.cluster.queries.oneshots;

import io.starling.api.v1.Query;
import io.starling.cluster.cuts.ReadBarrier;
import io.starling.cluster.env.Env;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Reply;
import io.starling.cluster.queries.limits.Commons;
import io.starling.cluster.queries.limits.SharedCount;
import io.starling.cluster.queries.plans.Plans;
import io.starling.cluster.queries.plans.Request;
import io.starling.cluster.timeline.Timeline;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Admits, starts and answers a gateway's batches of queries. */
public final class Batches {
    private static final int MOST_QUERIES = 50_000;

    /** Once a turn has answered so many queries, further batches wait for the next. */
    private static final int ENOUGH_IN_A_TURN = 2_000;

    /** A batch with this part of the room is large. */
    private static final int LARGE_PARTS = 8;

    private final Env env;
    private final Timeline timeline;
    private final ReadBarrier barrier;
    private final Plans plans;
    private final OneShots singles;
    private final List<Batch> pending = new ArrayList<>();

    /** In the batches of the whole gateway. */
    private final SharedCount queries;

    /** Looking for the largest reads all queries, so newcomers get one look in a turn. */
    private boolean lookedForRoom;

    public Batches(Env env, Timeline timeline, ReadBarrier barrier, Plans plans, OneShots singles, Commons commons) {
        queries = commons.count(Commons.Calls.QUERIES_IN_BATCHES, MOST_QUERIES);
        this.env = env;
        this.timeline = timeline;
        this.barrier = barrier;
        this.plans = plans;
        this.singles = singles;
    }

    public boolean isEmpty() {
        return pending.isEmpty();
    }

    /**
     * Takes at least one query, on the caller's thread. They are counted before they are prepared, and charged until the gateway's
     * thread has run what it returns. If that is nothing, the batch has been refused.
     */
    public Optional<Runnable> admit(List<Query> asked, Reply<List<Answers>> reply, long arrivedNanos) {
        List<Request> requests = new ArrayList<>();
        long bytes = 0;
        int space = SpacePrefix.spaceOf(asked.get(0).getFilter());
        boolean tooMany = !queries.add(space, asked.size());
        try {
            while (!tooMany && requests.size() < asked.size() && singles.mayWait(bytes)) {
                requests.add(plans.searches.of(asked.get(requests.size()), true));
                bytes += requests.get(requests.size() - 1).search().heapBytes();
            }
        } finally {
            queries.giveBack(space, requests.size() < asked.size() ? asked.size() : 0);
        }
        if (requests.size() < asked.size()) {
            reply.unavailable(
                    tooMany
                            ? "The node's batches would have over " + MOST_QUERIES
                                    + " queries, which is its limit. Try again soon."
                            : singles.lackOfMemory());
            return Optional.empty();
        }
        long chargedBytes = bytes;
        singles.room().charge(chargedBytes);
        var batch = new Batch(env, singles, requests, reply, arrivedNanos);
        return Optional.of(() -> {
            singles.room().charge(-chargedBytes);
            add(batch);
        });
    }

    /** Only the oldest batch is hurried, so that lateness makes no more work. */
    public void onCut() {
        if (!pending.isEmpty()) {
            pending.get(0).queries.forEach(plans::hurry);
        }
        for (Batch batch : pending) {
            if (batch.floor == 0 && barrier.hasPassed(batch.arrivedNanos)) {
                batch.floor = barrier.floor();
            }
            if (!batch.started) {
                batch.started = true;
                batch.hold(-batch.heldBytes);
                batch.queries.forEach(query -> plans.open(query, query.request, 0));
            }
            batch.leftBehind.forEach(plans::resume);
            batch.leftBehind.clear();
        }
        reply();
    }

    /** Replies to those whose outcome is known. */
    public void reply() {
        lookedForRoom = false;
        if (pending.isEmpty()) {
            return;
        }
        int answered = 0;
        for (Batch batch : List.copyOf(pending)) {
            plans.publish(batch);
            var verdicts = new Verdicts(
                    timeline,
                    batch.queries.get(0).request.search().space,
                    batch.reply.isShownIds(),
                    batch.arrivedNanos,
                    env.nanos());
            long snapshot = batch.commonSnapshot(verdicts.through());
            if (!batch.failure.isEmpty()) {
                fail(batch, batch.failure);
            } else if (snapshot != 0 && answered >= ENOUGH_IN_A_TURN) {
                env.execute(() -> {});
            } else if (snapshot != 0) {
                answered += batch.queries.size();

                List<Answers> answers = batch.queries.stream()
                        .map(query -> query.answer(snapshot, verdicts))
                        .toList();
                batch.reply.done(answers);
                finish(batch);
            }
        }
        while (endLargest()) {}
    }

    /** Comes before a call is let in. If it is small and finds no room, a large batch ends for it. */
    public void makeRoomFor(long bytes) {
        if (bytes <= QueryRoom.LARGE_BYTES && !lookedForRoom && !singles.room().fits(bytes)) {
            lookedForRoom = !endLargest(batch -> true, singles.room().limitBytes() / LARGE_PARTS);
        }
    }

    /** Left behind, queries give back what they were charged. So a batch may be too large though the room is not overdrawn. */
    private boolean endLargest() {
        return singles.room().isOverdrawn()
                ? endLargest(batch -> true, singles.largestBytes())
                : endLargest(
                        batch -> !batch.leftBehind.isEmpty(), singles.room().limitBytes() / LARGE_PARTS);
    }

    private boolean endLargest(Predicate<Batch> among, long leastBytes) {
        Optional<Batch> largest = pending.stream()
                .filter(among)
                .filter(batch -> batch.bytes() >= leastBytes)
                .map(batch -> Map.entry(batch, batch.bytes()))
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
        largest.ifPresent(batch -> fail(batch, singles.lackOfMemory()));
        return largest.isPresent();
    }

    /** Gives up on those that have waited too long, and on those whose caller has gone. */
    public void tick() {
        Optional<String> refusal = timeline.lease.refusal(env.nanos());
        for (Batch batch : List.copyOf(pending)) {
            if (batch.reply.isAbandoned()) {
                finish(batch);
            } else if (refusal.isPresent() || env.nanos() - batch.advancedNanos > OneShots.PATIENCE_NANOS) {
                fail(batch, refusal.orElse("The queries' regions did not answer in time. Try again."));
            }
        }
    }

    private void add(Batch batch) {
        Optional<String> refusal = timeline.lease.refusal(env.nanos());
        long bytes = batch.queries.stream()
                .mapToLong(query -> plans.moreBytesFor(query.request, null))
                .sum();
        makeRoomFor(bytes);
        pending.add(batch);
        if (refusal.isPresent()) {
            fail(batch, refusal.get());
        } else if (!singles.room().fits(bytes)) {
            fail(batch, singles.lackOfMemory());
        } else {
            batch.hold(bytes);
        }
    }

    private void finish(Batch batch) {
        batch.queries.forEach(plans::close);
        batch.drop();
        queries.giveBack(batch.queries.get(0).request.search().space, batch.queries.size());
        pending.remove(batch);
    }

    private void fail(Batch batch, String reason) {
        finish(batch);
        batch.reply.unavailable(reason);
    }
}

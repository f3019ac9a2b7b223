package io.starling.cluster.queries.oneshots;

import io.starling.cluster.env.Env;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Reply;
import io.starling.cluster.queries.plans.Audience;
import io.starling.cluster.queries.plans.FirstResultPace;
import io.starling.cluster.queries.plans.Request;
import io.starling.cluster.queries.plans.Touched;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Queries that are answered at one snapshot. Regions cannot answer for an earlier one, and must not wait for a batch. So
 * each query starts when there is time for it, and stands until all have a snapshot in common.
 */
final class Batch implements Audience {
    final List<BatchQuery> queries;
    final Reply<List<Answers>> reply;
    final long arrivedNanos;

    /** Those whose results found no room. They go on at the next cut. */
    final List<BatchQuery> leftBehind = new ArrayList<>(0);

    /** When it arrived, or one of its queries last got a first result. */
    long advancedNanos;

    /** The oldest snapshot that it may be answered from, or 0 until its read barrier has passed. */
    long floor;

    boolean started;
    long heldBytes;

    /** Why it can have no answer, if that is so. */
    String failure = "";

    private final Env env;
    private final OneShots singles;
    private final Touched touched = new Touched();
    private int withoutResult;

    /** Any thread may make one. It shares the memory and the pace of the single queries. */
    Batch(Env env, OneShots singles, List<Request> requests, Reply<List<Answers>> reply, long arrivedNanos) {
        this.env = env;
        this.singles = singles;
        this.reply = reply;
        this.arrivedNanos = arrivedNanos;
        advancedNanos = env.nanos();
        withoutResult = requests.size();
        queries = IntStream.range(0, requests.size())
                .mapToObj(number -> new BatchQuery(this, number, requests.get(number)))
                .toList();
    }

    /** The newest snapshot from its floor to the top at which all its queries are exact, or 0. */
    long commonSnapshot(long top) {
        if (withoutResult > 0 || floor == 0) {
            return 0;
        }
        long snapshot = top;
        for (int agreed = 0, next = 0; agreed < queries.size() && snapshot >= floor; next++) {
            long latest = queries.get(next % queries.size()).latestBy(snapshot);
            agreed = latest == snapshot ? agreed + 1 : 0;
            snapshot = latest;
        }
        return snapshot >= floor ? snapshot : 0;
    }

    void hold(long bytes) {
        heldBytes += bytes;
        singles.hold(bytes);
    }

    /** Its plans are closed, but may stay in a queue for a while. So the results go with their charge. */
    void drop() {
        queries.forEach(BatchQuery::drop);
        hold(-heldBytes);
    }

    void onFirstResult() {
        withoutResult--;
        advancedNanos = env.nanos();
    }

    void onResting(String reason) {
        failure = reason + " Try again, or ask for less.";
    }

    long bytes() {
        return heldBytes + queries.stream().mapToLong(BatchQuery::bytes).sum();
    }

    @Override
    public boolean isReading() {
        return singles.isReading();
    }

    @Override
    public void onChange(int number, long snapshot, byte[] change, int offset, int length) {
        queries.get(number).add(snapshot, change, offset, length);
    }

    @Override
    public Touched touched() {
        return touched;
    }

    @Override
    public FirstResultPace pace() {
        return singles.pace();
    }

    @Override
    public Audience pacer() {
        return singles;
    }

    @Override
    public QueryRoom room() {
        return singles.room();
    }

    @Override
    public long firstBytesPerSecond() {
        return singles.firstBytesPerSecond();
    }
}

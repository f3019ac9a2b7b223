package io.starling.client.internal.writes;

import io.starling.api.v1.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The writes of one attempt, which go to one gateway in one request. */
public final class Batch {
    /** The time at which a write was tried, if there is none. */
    static final long NEVER = Long.MAX_VALUE;

    static final int MAX_BYTES = 1 << 20;
    static final int MAX_WRITES = 4096;

    /** Its name among the {@link Holders}, or 0 while it holds nothing. */
    int number;

    /** The writes that wait for its objects, in their order. */
    @Nullable
    Batch waiting;

    /** The attempts that these writes have had. */
    final int failures;

    final Attempts attempts;

    /** Why the last attempt failed, or empty. */
    String reason = "";

    /** The gateway that failed all of the last attempt, or empty. */
    String failedAt = "";

    long notBeforeNanos;

    /** How long it has waited for credit. */
    int heldMillis;

    /** Its writes' time counts from no earlier than this. */
    long startNanos;

    /** Whether memory or {@code maxIds} left no room for the last attempt. That makes nothing stale. */
    boolean findsNoRoom;

    /** Whether the writes that wait for it might find room even so. */
    boolean laterMayFit;

    /** How many writes waited for it when {@link GivingWay} last looked, or -1. */
    int waitingAtLastLook = -1;

    /** Whether an overload would have given its writes up, but for what they carry. */
    boolean spared;

    /** Writes that follow each other in one submission. */
    static final class Run {
        final Submission submission;
        final int from;
        int to;

        Run(Submission submission, int from) {
            this.submission = submission;
            this.from = from;
            to = from;
        }
    }

    final List<Run> runs = new ArrayList<>(4);

    private int size;
    private int bytes;
    private long oldestNanos = Long.MAX_VALUE;

    private long triedNanos = NEVER;

    public Batch(int failures) {
        this(failures, new Attempts());
    }

    private Batch(int failures, Attempts attempts) {
        this.failures = failures;
        this.attempts = attempts;
    }

    public void add(Submission submission, int index) {
        add(submission, index, index + 1);
    }

    public void add(Submission submission, int from, int to) {
        add(submission, from, to, 0);
    }

    /** Adds a write whose wait counts against results from no earlier than this. */
    void takeOver(Submission submission, int index, long countsFromNanos) {
        add(submission, index, index + 1, countsFromNanos);
        laterMayFit |= submission.goesAlone(index);
    }

    void add(Submission submission, int from, int to, long countsFromNanos) {
        triedNanos = Math.min(triedNanos, Math.max(submission.submittedNanos, countsFromNanos));
        Run last = runs.isEmpty() ? null : runs.get(runs.size() - 1);
        if (last == null || last.submission != submission || last.to != from) {
            last = new Run(submission, from);
            runs.add(last);
        }
        last.to = to;
        size += to - from;
        bytes += submission.start(to) - submission.start(from);
        oldestNanos = Math.min(oldestNanos, submission.submittedNanos);
    }

    int size() {
        return size;
    }

    int waitingWrites() {
        return waiting == null ? 0 : waiting.size;
    }

    int bytes() {
        return bytes;
    }

    boolean isFull() {
        return size >= MAX_WRITES || bytes >= MAX_BYTES;
    }

    /** Whether it would still not be full with these writes. */
    boolean fits(Submission submission, int from, int to) {
        return size + to - from < MAX_WRITES && bytes + submission.start(to) - submission.start(from) < MAX_BYTES;
    }

    /** From when its oldest write's time counts. */
    long oldestNanos() {
        return Math.max(oldestNanos, startNanos);
    }

    /** From when results lack its oldest write. */
    long triedNanos(long ifExcused) {
        return findsNoRoom ? ifExcused : triedNanos;
    }

    /** The same for the writes that wait for it. */
    long waitingTriedNanos(long ifExcused) {
        Batch counted = countedWaiting();
        return counted == null ? ifExcused : counted.triedNanos;
    }

    /** The writes that wait for it, if results lack them. Behind reports that find no room, they would find none either. */
    @Nullable
    Batch countedWaiting() {
        return findsNoRoom && !laterMayFit ? null : waiting;
    }

    /** From when the time of a submission's writes in it counts. */
    long sinceNanos(Submission submission) {
        return Math.max(submission.submittedNanos, startNanos);
    }

    /** An empty batch for some of its writes, which have had so many attempts by then. */
    Batch successor(int failures, String reason) {
        Batch next = new Batch(failures, attempts);
        next.reason = reason;
        next.startNanos = startNanos;
        return next;
    }

    /** An empty batch for those of its writes that go on waiting, and may be sent at once. */
    Batch rest() {
        Batch rest = successor(failures, reason);
        rest.findsNoRoom = findsNoRoom;
        rest.laterMayFit = laterMayFit;
        return rest;
    }

    /** Gives each write's submission, and its index there. */
    void forEach(ObjIntConsumer<Submission> action) {
        for (Run run : runs) {
            for (int index = run.from; index < run.to; index++) {
                action.accept(run.submission, index);
            }
        }
    }

    /** A repeat has a batch to itself. */
    boolean isRepeat() {
        return !runs.isEmpty() && runs.get(0).submission.isRepeat;
    }

    /** The time with which it is stamped. */
    long stampNanos(long now) {
        return isRepeat() ? Math.min(now, runs.get(0).submission.stampNanos) : now;
    }

    /** Its request without the writes. */
    WriteRequest.Builder head(long requestNumber, long sentMillis, long deadlineMillis) {
        return WriteRequest.newBuilder()
                .setNumber(requestNumber)
                .setBriefReply(true)
                .setSent(sentMillis)
                .setDeadline(deadlineMillis)
                .setHeldMs(heldMillis);
    }
}

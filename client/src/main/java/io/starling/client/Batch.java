package io.starling.client;

import io.starling.api.v1.WriteRequest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The writes of one attempt, which go to one gateway in one request. */
final class Batch {
    static final int MAX_BYTES = 1 << 20;
    private static final int MAX_WRITES = 4096;

    /** Its name among the {@link Holders}, or 0 while it holds nothing. */
    int number;

    /** The writes that wait for its objects, in their order. */
    @Nullable
    Batch waiting;

    /** The attempts that these writes have had. */
    final int failures;

    /** Why the last attempt failed, or empty. */
    String reason = "";

    /** The gateway that failed all of the last attempt, or empty. */
    String failedAt = "";

    long notBeforeNanos;
    private Submission[] submissions = new Submission[16];
    private int[] indexes = new int[16];
    private int size;
    private int bytes;
    private long oldestNanos = Long.MAX_VALUE;

    Batch(int failures) {
        this.failures = failures;
    }

    void add(Submission submission, int index) {
        if (size == indexes.length) {
            int room = Math.max(2 * size, Math.min(MAX_WRITES, size + submission.size() - index));
            submissions = Arrays.copyOf(submissions, room);
            indexes = Arrays.copyOf(indexes, room);
        }
        submissions[size] = submission;
        indexes[size++] = index;
        bytes += submission.length(index);
        oldestNanos = Math.min(oldestNanos, submission.submittedNanos);
    }

    int size() {
        return size;
    }

    boolean isFull() {
        return size >= MAX_WRITES || bytes >= MAX_BYTES;
    }

    /** When its oldest write was submitted. */
    long oldestNanos() {
        return oldestNanos;
    }

    Submission submission(int position) {
        return submissions[position];
    }

    int index(int position) {
        return indexes[position];
    }

    long idHash(int position) {
        return submissions[position].idHash(indexes[position]);
    }

    Slices encode(long requestNumber) {
        Slices request = Slices.of(
                WriteRequest.newBuilder().setNumber(requestNumber).build().toByteArray());
        for (int first = 0, next = 1; first < size; next++) {
            Submission submission = submissions[first];
            if (next == size || submissions[next] != submission || indexes[next] != indexes[next - 1] + 1) {
                request.add(
                        submission.encoded, submission.start(indexes[first]), submission.start(indexes[next - 1] + 1));
                first = next;
            }
        }
        return request;
    }
}

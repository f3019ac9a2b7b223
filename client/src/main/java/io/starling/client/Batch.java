package io.starling.client;

import io.starling.api.v1.WriteRequest;
import java.util.Arrays;

/** The writes of one attempt, which go to one gateway in one request. */
final class Batch {
    static final int MAX_BYTES = 1 << 20;
    private static final int MAX_WRITES = 4096;

    /** Never 0, which a heartbeat has. */
    final int number;

    /** The attempts that these writes have had. */
    final int failures;

    /** Why the last attempt failed, or empty. */
    String reason = "";

    long notBeforeNanos;
    long sentNanos;
    private Submission[] submissions = new Submission[16];
    private int[] indexes = new int[16];
    private int size;
    private int bytes;
    private long oldestNanos = Long.MAX_VALUE;

    Batch(int number, int failures) {
        this.number = number;
        this.failures = failures;
    }

    void add(Submission submission, int index) {
        if (size == indexes.length) {
            submissions = Arrays.copyOf(submissions, size * 4);
            indexes = Arrays.copyOf(indexes, size * 4);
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

    int idHash(int position) {
        return submissions[position].idHash(indexes[position]);
    }

    byte[] encode() {
        byte[] head = WriteRequest.newBuilder().setNumber(number).build().toByteArray();
        byte[] request = Arrays.copyOf(head, head.length + bytes);
        int at = head.length;
        for (int position = 0; position < size; position++) {
            Submission submission = submissions[position];
            int length = submission.length(indexes[position]);
            System.arraycopy(submission.encoded, submission.start(indexes[position]), request, at, length);
            at += length;
        }
        return request;
    }
}

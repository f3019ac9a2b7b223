package io.starling.client.internal.writes;

import io.starling.api.v1.WriteReply;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The objects to which a series of writes sends nothing, since one has found no room. Only the writer's loop uses it. */
public final class Bars {
    record Refusal(String reason, boolean laterMayFit) {
        /** Callers take an empty reason for room. */
        static Refusal of(WriteReply reply) {
            return new Refusal(
                    reply.getReason().isEmpty() ? "The cluster has no room" : reply.getReason(),
                    reply.getLaterMayFit());
        }
    }

    /** By the hash of an id, and then by that, which few writes have to spell out. */
    private final Map<Long, Map<String, Refusal>> refusals = new HashMap<>();

    void add(Submission submission, int index, Refusal refusal) {
        refusals.computeIfAbsent(submission.idHash(index), none -> new HashMap<>(2))
                .put(idOf(submission, index), refusal);
    }

    @Nullable
    Refusal of(Submission submission, int index) {
        Map<String, Refusal> alike = refusals.get(submission.idHash(index));
        return alike == null ? null : alike.get(idOf(submission, index));
    }

    boolean stopNone(Submission submission, int from, int to) {
        for (int index = from; index < to && !refusals.isEmpty(); index++) {
            if (refusals.containsKey(submission.idHash(index))) {
                return false;
            }
        }
        return true;
    }

    void liftFor(Submission submission) {
        for (int index = 0; index < submission.size(); index++) {
            Map<String, Refusal> alike = refusals.get(submission.idHash(index));
            if (alike != null && alike.remove(idOf(submission, index)) != null && alike.isEmpty()) {
                refusals.remove(submission.idHash(index));
            }
        }
    }

    private static String idOf(Submission submission, int index) {
        return Packing.spelled(submission.sheet(), index).getId();
    }
}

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

    void add(WritePage page, int index, Refusal refusal) {
        refusals.computeIfAbsent(page.idHash(index), none -> new HashMap<>(2)).put(idOf(page, index), refusal);
    }

    @Nullable
    Refusal of(WritePage page, int index) {
        Map<String, Refusal> alike = refusals.get(page.idHash(index));
        return alike == null ? null : alike.get(idOf(page, index));
    }

    boolean stopNone(WritePage page, int from, int to) {
        for (int index = from; index < to && !refusals.isEmpty(); index++) {
            if (refusals.containsKey(page.idHash(index))) {
                return false;
            }
        }
        return true;
    }

    void liftFor(WritePage page, int size) {
        for (int index = 0; index < size; index++) {
            Map<String, Refusal> alike = refusals.get(page.idHash(index));
            if (alike != null && alike.remove(idOf(page, index)) != null && alike.isEmpty()) {
                refusals.remove(page.idHash(index));
            }
        }
    }

    private static String idOf(WritePage page, int index) {
        return WritePage.spelled(page.sheet, index).getId();
    }
}

package io.starling.cluster.writes;

import com.google.protobuf.WireFormat;
import io.starling.api.Cursor;
import io.starling.api.Fields;
import io.starling.api.v1.Write;
import io.starling.cluster.ledger.rows.IdBytes;
import io.starling.cluster.port.Writes;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Knows a sender whose every try is late at one node that stands by, however seldom it tries and whatever else is in time
 * there. A sender may connect anew each time, so it is known by the first object of its request. Any thread may call it.
 */
final class LateSenders {
    /** A later sender takes an earlier one's place. So many late ones at once are noticed by {@link Refusals}. */
    private static final int PLACES = 4096;

    private final AtomicReferenceArray<Tries> tries = new AtomicReferenceArray<>(PLACES);
    private volatile boolean any;

    private record Tries(int sender, int bursts, long lastNanos) {}

    /** Returns in how many bursts this sender has been late since it was last in time. */
    synchronized int onLate(int passer, Writes request, long nowNanos) {
        int sender = sender(passer, request.first());
        Tries before = tries.get(place(sender));
        int bursts = before == null || before.sender != sender
                ? 1
                : before.bursts + (nowNanos - before.lastNanos > Refusals.QUIET_NANOS ? 1 : 0);
        tries.set(place(sender), new Tries(sender, bursts, nowNanos));
        any = true;
        return bursts;
    }

    /** It looks at every write, since a retry may be divided into other requests than its first try. */
    void onInTime(int passer, Writes request) {
        if (any) {
            var write = new Fields();
            request.forEach((index, bytes, from, to) -> {
                int sender = sender(passer, write.open(bytes, from, to));
                Tries before = tries.get(place(sender));
                if (before != null && before.sender == sender) {
                    tries.set(place(sender), null);
                }
            });
        }
    }

    private static int place(int sender) {
        return Math.floorMod(sender, PLACES);
    }

    /** The writes that name no object share one value. */
    private static int sender(int passer, Fields field) {
        try {
            while (field.next()) {
                if (field.number() == Write.ID_FIELD_NUMBER && field.type() == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                    return IdBytes.hash(field.bytes(), field.start(), field.end() - field.start(), passer);
                }
            }
            return passer;
        } catch (Cursor.Broken broken) {
            return passer;
        }
    }
}

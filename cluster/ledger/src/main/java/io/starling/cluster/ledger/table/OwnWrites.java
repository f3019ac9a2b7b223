package io.starling.cluster.ledger.table;

import io.starling.cluster.env.Level;
import io.starling.cluster.wire.ImageHead;
import io.starling.cluster.wire.OwnWriteTimes;
import io.starling.cluster.wire.Step;
import java.util.Map;
import java.util.TreeMap;

/**
 * When each space of a table has taken the writes whose time no object keeps: marks, and late writes that change something. A time
 * on each mark would prove more, but would give every object a set of labels of its own.
 */
final class OwnWrites {
    private record Span(long first, long last) {}

    private final Map<Integer, Span> bySpace = new TreeMap<>();
    private boolean noting;

    /** Up to this snapshot, any space may have taken some. */
    private long unknownUntil;

    void onStep(Step next, boolean hasIds) {
        if (!noting && next.getLevel() >= Level.EIGHT) {
            noting = true;
            unknownUntil = hasIds ? next.getSnapshot() : 0;
        }
    }

    /** Notes that a space now has a write that was first made no earlier than {@code made}. */
    void add(int space, long made, long snapshot) {
        if (noting) {
            bySpace.merge(
                    space, new Span(made, snapshot), (before, now) -> new Span(Math.min(before.first, made), snapshot));
        }
    }

    /** Takes when the space was made. */
    boolean areAllAfter(int space, long made, long snapshot) {
        Span span = bySpace.get(space);
        return noting && (unknownUntil == 0 || unknownUntil < made) && (span == null || span.first > snapshot);
    }

    boolean areAllUpTo(int space, long snapshot) {
        Span span = bySpace.get(space);
        return noting && unknownUntil <= snapshot && (span == null || span.last <= snapshot);
    }

    void forget(int deletedSpace) {
        bySpace.remove(deletedSpace);
    }

    ImageHead.Builder addTo(ImageHead.Builder head) {
        if (noting) {
            OwnWriteTimes.Builder times = head.getOwnWritesBuilder().setUnknownUntil(unknownUntil);
            bySpace.forEach((space, span) -> times.addSpacesBuilder()
                    .setSpace(space)
                    .setFirst(span.first)
                    .setLast(span.last));
        }
        return head;
    }

    void load(ImageHead head) {
        noting = head.hasOwnWrites();
        unknownUntil = head.getOwnWrites().getUnknownUntil();
        head.getOwnWrites()
                .getSpacesList()
                .forEach(each -> bySpace.put(each.getSpace(), new Span(each.getFirst(), each.getLast())));
    }
}

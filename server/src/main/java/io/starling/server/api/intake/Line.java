package io.starling.server.api.intake;

import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * The reads that wait for a loop's time, in the order in which they would end if all shared it evenly. So a short one
 * overtakes a crowd of long ones, and a long one is not overtaken for ever. Only its loop may call.
 */
final class Line {
    private record Place(double doneBytes, long number, int bytes, Runnable read) {}

    private final PriorityQueue<Place> places =
            new PriorityQueue<>(Comparator.comparingDouble(Place::doneBytes).thenComparingLong(Place::number));

    /** What each would have been given by now, had it waited since the line was last empty. */
    private double sharedBytes;

    private long added;

    /** @param bytes stands for the read's work */
    void add(int bytes, Runnable read) {
        places.add(new Place(sharedBytes + bytes, added++, bytes, read));
    }

    boolean isEmpty() {
        return places.isEmpty();
    }

    int nextBytes() {
        return places.element().bytes;
    }

    Runnable remove() {
        Place first = places.remove();
        sharedBytes = places.isEmpty() ? 0 : sharedBytes + first.bytes / (places.size() + 1.0);
        return first.read;
    }
}

package io.starling.cluster.events;

import io.starling.cluster.shards.Shards;
import java.util.Comparator;

/** A place in the one order of a channel's events: just after the event with these numbers. */
record Position(long snapshot, int shard, int ordinal) implements Comparable<Position> {
    private static final Comparator<Position> ORDER = Comparator.comparingLong(Position::snapshot)
            .thenComparingInt(Position::shard)
            .thenComparingInt(Position::ordinal);

    static Position endOf(long snapshot) {
        return new Position(snapshot, Shards.COUNT, 0);
    }

    @Override
    public int compareTo(Position other) {
        return ORDER.compare(this, other);
    }
}

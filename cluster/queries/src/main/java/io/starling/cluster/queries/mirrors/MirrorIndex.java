package io.starling.cluster.queries.mirrors;

import com.google.protobuf.ByteString;
import io.starling.api.ChangeReader;
import io.starling.api.v1.Query;
import io.starling.cluster.port.Encodings;
import io.starling.index.QueryCost;
import io.starling.index.RegionIndex;
import io.starling.index.results.PartialSink;
import io.starling.index.store.Room;
import io.starling.model.geo.Box;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Polygons;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The objects that pass a key, as one region over the globe, and its <em>guests</em>: nearest queries that have the key
 * among their candidates. Every match of a guest is here, and the hosts' own code ranks them, so its result is exact
 * whenever the copy is. One thread uses it.
 */
public final class MirrorIndex {
    private final RegionIndex index;
    private final MemberRows rows;
    private final ChangeReader reader = new ChangeReader();

    /** @param room is charged for the guests' grids, but not for {@link #bytes} */
    public MirrorIndex(MirrorKey key, Room room) {
        index = new RegionIndex(Box.GLOBE, room);
        rows = new MemberRows(key.space());
    }

    /** The number that {@link #watch} was given, from the tag of a change or a cost. */
    public static int numberOf(long tag) {
        return (int) tag;
    }

    /**
     * Takes the next change or piece of the result of the key's {@linkplain MirrorKey#sourceQuery source}, which is a
     * reset if that starts over. It keeps none of the array.
     *
     * @return how many objects the change names
     */
    public int apply(long snapshot, byte[] change, int offset, int length) {
        int named = 0;
        for (reader.open(change, offset, offset + length, snapshot); reader.next(); ) {
            switch (reader.step()) {
                case RESET -> index.removeIf(key -> true);
                case LEFT -> index.remove(reader.key());
                case ENTERED, MOVED -> index.put(rows.objectOf(reader.member()));
            }
            named += reader.step() == ChangeReader.Step.RESET ? 0 : 1;
        }
        return named;
    }

    /**
     * Starts a guest, and returns its handle. Its first change is a reset, in the next {@link #settle} that has time.
     *
     * @param query a valid nearest query that is not by road, as hosts get it
     * @param confines its {@code within}, prepared
     * @param lean whether its moves may leave out an epoch and labels that have not changed
     */
    public int watch(ByteString query, @Nullable Polygons confines, int lonE7, int latE7, boolean lean, int number) {
        Query.Builder placed = Encodings.parse(Query.parser(), query).toBuilder();
        placed.getNearestBuilder().setLon(Degrees.fromE7(lonE7)).setLat(Degrees.fromE7(latE7));
        int handle = index.watch(placed.build(), Double.POSITIVE_INFINITY, true, tag(lean, number));
        if (confines != null) {
            index.confine(handle, confines);
        }
        return handle;
    }

    /** Gives a guest a new centre. Its next change is a reset. */
    public void move(int handle, int lonE7, int latE7, boolean lean, int number) {
        index.move(handle, lonE7, latE7, Double.POSITIVE_INFINITY, tag(lean, number));
    }

    public void unwatch(int handle) {
        index.unwatch(handle);
    }

    /**
     * As {@link RegionIndex#settle(long, long, PartialSink)}. The source's result must be whole, and applied up to just
     * this snapshot.
     */
    public void settle(long snapshot, long budgetNanos, PartialSink sink) {
        index.settle(snapshot, budgetNanos, sink);
    }

    /** Whether some guest waits for a result, which another {@link #settle} of the same snapshot may bring. */
    public boolean gathering() {
        return index.gathering();
    }

    public int objects() {
        return index.objects();
    }

    public int guests() {
        return index.queries();
    }

    /** About how much heap its objects take. */
    public long bytes() {
        return index.bytes();
    }

    public QueryCost cost(int handle) {
        return index.cost(handle);
    }

    /** The time that all its guests have lately taken, counted as in their costs. */
    public long queryNanosPerSecond() {
        return index.queryNanosPerSecond();
    }

    /** Returns its dear guests, dearest first. */
    public List<QueryCost> dearest(int most) {
        return index.dearest(most);
    }

    /** Forgets all guests, and gives back their room. */
    public void close() {
        index.dropQueries();
    }

    private static long tag(boolean lean, int number) {
        return Integer.toUnsignedLong(number) | (lean ? PartialSink.LEAN_MOVES : 0);
    }
}

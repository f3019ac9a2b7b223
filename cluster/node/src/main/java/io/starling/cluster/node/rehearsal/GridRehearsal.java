package io.starling.cluster.node.rehearsal;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.index.RegionIndex;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.util.SplittableRandom;

/**
 * Fills the grid of a small region. A region's first query does that in steps that take 3 ms once their code is compiled. Before
 * that, one step held up all the host's queries for 200 to 500 ms.
 */
public final class GridRehearsal {
    private static final int OBJECTS = 4_000;
    private static final int FILLS = 12;
    private static final int SIDE_E7 = 2_000_000;

    private GridRehearsal() {}

    /** Returns the members that its queries have found. */
    public static int run() {
        var index = new RegionIndex(Box.GLOBE);
        var random = new SplittableRandom(1);
        var object = new ObjectState();
        object.speedMicros = ObjectState.NO_SPEED;
        object.headingE7 = ObjectState.NO_HEADING;
        object.expires = ObjectState.NEVER;
        object.labels = ByteString.EMPTY;
        for (int key = 0; key < OBJECTS; key++) {
            object.key = key;
            object.idBytes = Ints.toByteArray(key);
            object.idLength = Integer.BYTES;
            object.lonE7 = random.nextInt(SIDE_E7);
            object.latE7 = random.nextInt(SIDE_E7);
            index.put(object);
        }
        Query query =
                Query.newBuilder().setNearest(Nearest.newBuilder().setK(1)).build();
        int[] found = {0};
        for (int fill = 1; fill <= FILLS; fill++) {
            index.watch(query, Double.POSITIVE_INFINITY, true, 0);
            index.settle(
                    fill,
                    Integer.MAX_VALUE,
                    (tag, count, meters, complete, change, offset, length) -> found[0] += count);
            index.dropQueries();
        }
        return found[0];
    }
}

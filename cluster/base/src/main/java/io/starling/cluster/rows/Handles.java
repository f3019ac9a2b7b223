package io.starling.cluster.rows;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.TimeUnit;

/**
 * A <i>handle</i> is an object's slot in its shard, which a report may carry in place of the id. An entry with handles
 * ends in a <i>check</i>. The gateway works that out from the ids that it was sent, and each copy from the ids in those
 * slots. Only if the two agree does the entry apply. So nothing rests on what a gateway remembers.
 *
 * <p>From level 6 the entry also fails if the shard has forgotten any id that reported since the batch's oldest handle was
 * confirmed. So no forgotten id's handle passes, even if two prints collide. From level 7 the same holds for the ids of a deleted space.
 */
public final class Handles {
    /** No gateway uses a handle that has not been confirmed for so long. */
    public static final long LIFE_MICROS = TimeUnit.MINUTES.toMicros(8);

    private Handles() {}

    /** A check starts at 0, and depends on the order, since two ids may have swapped their slots.
     *
     * @param print the id's {@link SecretHash}, whose seed the gateway has drawn
     */
    public static long extend(long check, long print) {
        return HashCommon.murmurHash3(check + print);
    }
}

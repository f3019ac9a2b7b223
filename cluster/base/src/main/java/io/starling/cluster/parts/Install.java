package io.starling.cluster.parts;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The order to start one part, which replaces any with the same slot. One object is filled and written, or read, again
 * and again.
 *
 * <p>Little-endian: the part's id (6 bytes), flags (2), the region (8), longitude and latitude (4 each), the reach or the
 * snapshot (8), the charge (4), the lengths of the query and the polygons (4 each), and those two.
 */
public final class Install {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int HEADER_BYTES = 44;
    private static final long ONCE = 1L << PartIds.BITS;
    private static final long MOVES = ONCE << 1;
    private static final long URGENT = ONCE << 2;
    private static final long NEAREST = ONCE << 3;
    private static final long SAME_QUERY = ONCE << 4;
    private static final long LEAN = ONCE << 5;
    private static final long TAGS = ONCE << 6;
    private static final long NAMES_LEAVERS = ONCE << 7;

    /** As {@link PartIds} lays it out. */
    public long part;

    public long region;

    /** The host ends it after its first whole result. */
    public boolean once;

    /** What it counts for in the host's memory. */
    public int chargedBytes;

    /** Somebody waits for it: a one-shot query, or a subscriber who has had a result. Such parts start first. */
    public boolean urgent;

    /** Its reader takes lean moves. */
    public boolean lean;

    /** Its members leave with their ids, so that the gateway knows them again in another part. A host may ignore this. */
    public boolean namesLeavers;

    /** In place of its query, it follows which tags the region has. */
    public boolean tags;

    public boolean nearest;

    /** For a nearest query: the slot's last install had the same query and region, so the host can move it in place. */
    public boolean sameQuery;

    // For a nearest query.
    public int lonE7;
    public int latE7;
    public double reachMeters;

    /** For a circle or an area. */
    public boolean moves;

    /**
     * For a circle or an area: unless 0, the subscriber holds the result at this snapshot. The first entry is then a
     * reset only if the region has forgotten it.
     */
    public long since;

    private int queryAt;
    private int polygonsAt;
    private int end;

    /**
     * Appends it.
     *
     * @param query a {@code starling.v1.Query}. A nearest one lacks its place, and one with polygons its shape.
     * @param polygons empty, the region's piece of a large area, or a nearest query's area, from {@code Polygons.toBytes}
     */
    public void write(SessionBuffer to, ByteString query, ByteString polygons) {
        int at = to.extend(HEADER_BYTES + query.size() + polygons.size());
        byte[] bytes = to.array();
        long flags = (once ? ONCE : 0) | (moves ? MOVES : 0) | (urgent ? URGENT : 0) | (lean ? LEAN : 0);
        flags |= namesLeavers ? NAMES_LEAVERS : 0;
        LONGS.set(bytes, at, part | flags | (nearest ? NEAREST : 0) | (sameQuery ? SAME_QUERY : 0) | (tags ? TAGS : 0));
        LONGS.set(bytes, at + 8, region);
        INTS.set(bytes, at + 16, lonE7);
        INTS.set(bytes, at + 20, latE7);
        LONGS.set(bytes, at + 24, nearest ? Double.doubleToRawLongBits(reachMeters) : since);
        INTS.set(bytes, at + 32, chargedBytes);
        INTS.set(bytes, at + 36, query.size());
        INTS.set(bytes, at + 40, polygons.size());
        query.copyTo(bytes, at + HEADER_BYTES);
        polygons.copyTo(bytes, at + HEADER_BYTES + query.size());
    }

    /** Becomes the order that starts here, and returns where the next does. */
    public int read(byte[] bytes, int at) {
        long flags = (long) LONGS.get(bytes, at);
        part = flags & PartIds.MASK;
        once = (flags & ONCE) != 0;
        moves = (flags & MOVES) != 0;
        urgent = (flags & URGENT) != 0;
        lean = (flags & LEAN) != 0;
        namesLeavers = (flags & NAMES_LEAVERS) != 0;
        tags = (flags & TAGS) != 0;
        nearest = (flags & NEAREST) != 0;
        sameQuery = (flags & SAME_QUERY) != 0;
        region = (long) LONGS.get(bytes, at + 8);
        lonE7 = (int) INTS.get(bytes, at + 16);
        latE7 = (int) INTS.get(bytes, at + 20);
        long either = (long) LONGS.get(bytes, at + 24);
        since = nearest ? 0 : either;
        reachMeters = nearest ? Double.longBitsToDouble(either) : Double.POSITIVE_INFINITY;
        chargedBytes = (int) INTS.get(bytes, at + 32);
        queryAt = at + HEADER_BYTES;
        polygonsAt = queryAt + (int) INTS.get(bytes, at + 36);
        end = polygonsAt + (int) INTS.get(bytes, at + 40);
        return end;
    }

    /** Of the order that was read last, from these bytes. */
    public ByteString query(byte[] bytes) {
        return UnsafeByteOperations.unsafeWrap(bytes, queryAt, polygonsAt - queryAt);
    }

    public ByteString polygons(byte[] bytes) {
        return UnsafeByteOperations.unsafeWrap(bytes, polygonsAt, end - polygonsAt);
    }
}

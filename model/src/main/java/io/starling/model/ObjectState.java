package io.starling.model;

import com.google.protobuf.ByteString;
import io.starling.api.rows.FieldSet;
import org.jspecify.annotations.Nullable;

/**
 * One placed object on its way from the ledger to an index. The caller refills one instance for every object, so a
 * receiver copies what it keeps.
 */
public final class ObjectState {
    public static final int NO_SPEED = -1;
    public static final int NO_HEADING = Integer.MIN_VALUE;
    public static final long NEVER = Long.MAX_VALUE;

    /** Names the object cluster-wide: its slot in the shard's table times the shard count, plus the shard. */
    public int key;

    /** The id is a range of this array. A length of 0 means that the receiver holds the object and knows its id. */
    public byte[] idBytes = new byte[0];

    public int idOffset;
    public int idLength;

    public int lonE7;
    public int latE7;

    /**
     * Micrometres a second. It is negative if the report gave none: the complement of the speed from the last place to
     * this one, or {@link #NO_SPEED}. That one sets the speed class, and moves nothing.
     */
    public int speedMicros;

    /** Clockwise from north, within 180 degrees of zero, or {@link #NO_HEADING}. */
    public int headingE7;

    public long epoch;
    public long seq;

    /** When the last report's age began: its fix time, or else the snapshot that applied it. */
    public long reported;

    /** The first snapshot from which the object is absent, or {@link #NEVER}. */
    public long expires;

    /**
     * An encoded {@code Member} with nothing but its tags and marks, each sorted and without repeats. Null means that
     * the receiver holds the object and they have not changed.
     */
    public @Nullable ByteString labels;

    /** All that it has, from reports and marks together. */
    public final FieldSet fields = new FieldSet();
}

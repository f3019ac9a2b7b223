package io.starling.api.rows;

/**
 * The numbers of the columns that mean the same everywhere. Each kind of message may give those from {@link #FIRST_OWN}
 * to 31 a meaning of its own. 14 and those from 32 on are kept free for fields.
 */
public final class Columns {
    public static final int COUNT = Long.SIZE;

    public static final int KIND = 0;

    /** A number that stands for the id. */
    public static final int HANDLE = 1;

    public static final int EPOCH = 2;
    public static final int SEQ = 3;
    public static final int LON_E7 = 4;
    public static final int LAT_E7 = 5;
    public static final int SPEED_MICROS = 6;
    public static final int HEADING_E7 = 7;
    public static final int TTL_MICROS = 8;
    public static final int FIX_MILLIS = 9;

    /** How much of the legend's stem an id begins with. Only the encoding has it, and no sheet. */
    static final int ID_SHARED = 11;

    /** A text whose beginning other rows may share. */
    public static final int ID = 12;

    /** A text that is a series of length-delimited protobuf fields, which other rows may share singly or as a whole. */
    public static final int LIST = 13;

    /** Any other text. */
    public static final int PAYLOAD = 15;

    /** In a batch: the row may add an id only while its space has fewer than so many in its shard. */
    public static final int MOST_IDS = 16;

    public static final int FIRST_OWN = 17;

    static final long TEXTS = mask(ID, LIST, PAYLOAD);

    private Columns() {}

    public static long mask(int... columns) {
        long mask = 0;
        for (int column : columns) {
            mask |= 1L << column;
        }
        return mask;
    }

    static boolean has(long mask, int column) {
        return (mask & 1L << column) != 0;
    }
}

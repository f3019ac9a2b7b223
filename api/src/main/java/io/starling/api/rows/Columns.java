package io.starling.api.rows;

/**
 * The numbers of the columns that mean the same everywhere. Each kind of message may give those from {@link #FIRST_OWN}
 * to 31 a meaning of its own.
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

    /** How many more values of fields a row has in the tail. Only the encoding has it, and no sheet. */
    static final int SPELLED_VALUES = 10;

    /** How much of the legend's stem an id begins with. Only the encoding has it, and no sheet. */
    static final int ID_SHARED = 11;

    /** A text whose beginning other rows may share. */
    public static final int ID = 12;

    /** A text that is a series of length-delimited protobuf fields, which other rows may share singly or as a whole. */
    public static final int LIST = 13;

    /** A second list: the names of a {@link FieldSet}. */
    public static final int FIELD_NAMES = 14;

    /** Any other text. */
    public static final int PAYLOAD = 15;

    /** In a batch: the row may add an id only while its space has fewer than so many in its shard. */
    public static final int MOST_IDS = 16;

    public static final int FIRST_OWN = 17;

    /** The values of a row's fields begin here, in the order of their names. */
    public static final int FIRST_VALUE = 32;

    /** The mask of all the columns of fields. */
    public static final long FIELDS = mask(FIELD_NAMES) | -1L << FIRST_VALUE;

    static final long LISTS = mask(LIST, FIELD_NAMES);
    static final long TEXTS = mask(ID, PAYLOAD) | LISTS;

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

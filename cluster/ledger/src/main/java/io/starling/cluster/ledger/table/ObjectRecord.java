package io.starling.cluster.ledger.table;

import static it.unimi.dsi.fastutil.HashCommon.mix;

import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.rows.Row;
import io.starling.model.ObjectState;
import io.starling.model.SpacePrefix;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A view of one slot's bytes, valid until the table next gets an id. The checkpoints of formats 2 to 4 have this layout.
 *
 * <p>What every report needs is static, so that it makes no garbage whatever the compiler inlines. */
final class ObjectRecord {
    // The states of a slot. An unreported object has only marks.
    static final int FREE = 0;
    static final int UNREPORTED = 1;
    static final int REMOVED = 2;
    static final int PLACED = 3;

    private static final int STATE_BITS = 3;

    // Further bits of the state's byte: that part is older than the report, and has its version in Versions.
    static final int TAGS_BEHIND = 4;
    static final int MARKS_BEHIND = 8;

    /** The report had fields. This bit is the other way round, so that records from before fields need none. */
    static final int WITH_FIELDS = 16;

    /** The report, tags and fields are all from backups of other spaces or clusters. */
    private static final int RESTORED = 32;

    /** The fix time was moved by a gap between the clocks, or was ahead of the cluster. Versions has the one that was sent. */
    static final int SHIFTED = 64;

    /** The seq before this one has applied too. */
    static final int IN_A_ROW = 128;

    // Offsets of the fields of eight bytes.
    private static final int SEQ = 0;
    private static final int EPOCH = 8;
    private static final int APPLIED = 16;
    private static final int EXPIRES = 24;

    // Of four bytes.
    private static final int LON = 32;
    private static final int LAT = 36;
    private static final int SPEED = 40;
    private static final int HEADING = 44;
    private static final int LABELS = 48;

    // A byte each. The six bytes that follow hold the fix time plus one, or 0.
    static final int STATE = 52;
    static final int ID_LENGTH = 53;

    static final int ID = 60;

    private static final int EARLY_MOST_SPEED = 70_000_000;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    final byte[] page;
    final int at;

    ObjectRecord(byte[] page, int at) {
        this.page = page;
        this.at = at;
    }

    int state() {
        return page[at + STATE] & STATE_BITS;
    }

    boolean isBehind(int part) {
        return areBehind(page, at, part);
    }

    static boolean areBehind(byte[] page, int at, int parts) {
        return (page[at + STATE] & parts) == parts;
    }

    void setBehind(int part, boolean behind) {
        page[at + STATE] = (byte) (behind ? page[at + STATE] | part : page[at + STATE] & ~part);
    }

    static boolean cameWithFields(byte[] page, int at) {
        return (page[at + STATE] & WITH_FIELDS) != 0;
    }

    void setWithFields(boolean with) {
        setBehind(WITH_FIELDS, with);
    }

    /** Whether no report or removal that was sent to this space counts in it. */
    boolean isRestored() {
        return state() == UNREPORTED || isBehind(RESTORED);
    }

    void setRestored(boolean restored) {
        setBehind(RESTORED, restored);
    }

    /** For a record that is removed, with the epoch and seq 0. */
    void unreport() {
        page[at + STATE] = UNREPORTED;
    }

    /** Whether its report has a fix time, which is after this one. */
    boolean wasTakenAfter(long micros) {
        return fixTime() >= 0 && fixTime() * 1000 > micros;
    }

    /** That of the last report or removal. */
    Version version() {
        return state() == UNREPORTED ? Version.NONE : new Version(epoch(), seq());
    }

    /** That of its {@link #version}. */
    static long reportedSeq(byte[] page, int at) {
        return (page[at + STATE] & STATE_BITS) == UNREPORTED ? Version.NONE.seq() : getLong(page, at + SEQ);
    }

    int idLength() {
        return page[at + ID_LENGTH];
    }

    int size() {
        return ID + idLength();
    }

    void copyTo(byte[] bytes, int offset) {
        System.arraycopy(page, at, bytes, offset, size());
    }

    /** Whether it holds this row's object, which is present and older. */
    static boolean isMovedBy(byte[] page, int at, Row row, byte[] bytes, long snapshot) {
        return isPresent(page, at, snapshot)
                && compare(page, at, row.epoch, row.seq) > 0
                && (row.byHandle
                        || (page[at + ID_LENGTH] == row.idLength
                                && IdBytes.equal(page, at + ID, bytes, row.idOffset, row.idLength)));
    }

    long seq() {
        return getLong(SEQ);
    }

    long epoch() {
        return getLong(EPOCH);
    }

    static long epoch(byte[] page, int at) {
        return getLong(page, at + EPOCH);
    }

    /** The snapshot that applied the last report or removal. */
    long applied() {
        return getLong(APPLIED);
    }

    /** From when the last report's age counts. */
    static long taken(byte[] page, int at) {
        long fixTime = fixTime(page, at);
        return fixTime < 0 ? getLong(page, at + APPLIED) : fixTime * 1000;
    }

    int lonE7() {
        return lonE7(page, at);
    }

    static int lonE7(byte[] page, int at) {
        return (int) INT.get(page, at + LON);
    }

    int latE7() {
        return latE7(page, at);
    }

    static int latE7(byte[] page, int at) {
        return (int) INT.get(page, at + LAT);
    }

    /** As in {@link ObjectState#speedMicros}. */
    int speedMicros() {
        return speedMicros(page, at);
    }

    static int speedMicros(byte[] page, int at) {
        return (int) INT.get(page, at + SPEED);
    }

    /** The number of its set in {@link LabelSetPool}. */
    int labels() {
        return labels(page, at);
    }

    static int labels(byte[] page, int at) {
        return (int) INT.get(page, at + LABELS);
    }

    boolean isPresent(long snapshot) {
        return isPresent(page, at, snapshot);
    }

    static boolean isPresent(byte[] page, int at, long snapshot) {
        return (page[at + STATE] & STATE_BITS) == PLACED && getLong(page, at + EXPIRES) > snapshot;
    }

    boolean isPlacedAt(int otherLonE7, int otherLatE7) {
        return state() == PLACED && lonE7() == otherLonE7 && latE7() == otherLatE7;
    }

    /**
     * Whether it has this report's place, motion and time to live.
     *
     * @param early it is from before format 5, so it does not show whether it came with tags, and its speed may have been cut
     */
    boolean holdsReport(Row row, boolean early) {
        long expires = getLong(EXPIRES);
        return isPlacedAt(row.lonE7, row.latE7)
                && (row.speedMicros == (speedMicros() < 0 ? ObjectState.NO_SPEED : speedMicros())
                        || (early && speedMicros() == EARLY_MOST_SPEED && row.speedMicros > EARLY_MOST_SPEED))
                && row.headingE7 == getInt(HEADING)
                && row.ttlMicros == (expires == ObjectState.NEVER ? 0 : expires - taken(page, at))
                && (early || row.hasPayload == !isBehind(TAGS_BEHIND))
                && row.hasFields == cameWithFields(page, at);
    }

    boolean hadExpiredWhenApplied() {
        return state() == PLACED && !isPresent(applied());
    }

    /** Since when it has been absent. A report with an old fix time may have expired before it came. */
    long goneSince() {
        return switch (state()) {
            case UNREPORTED -> Long.MIN_VALUE;
            case REMOVED -> applied();
            case PLACED -> Math.max(getLong(EXPIRES), fixTime() < 0 ? 0 : applied());
            default -> ObjectState.NEVER;
        };
    }

    /** Positive if that report is newer than the stored one, and 0 if it is the same. */
    int compareTo(long otherEpoch, long otherSeq) {
        return state() == UNREPORTED ? 1 : compare(page, at, otherEpoch, otherSeq);
    }

    private static int compare(byte[] page, int at, long otherEpoch, long otherSeq) {
        long epoch = getLong(page, at + EPOCH);
        return otherEpoch != epoch ? Long.compare(otherEpoch, epoch) : Long.compare(otherSeq, getLong(page, at + SEQ));
    }

    /** Gives a free slot to an unreported object without labels. */
    void occupy(byte[] id, int offset, int length) {
        Arrays.fill(page, at, at + ID, (byte) 0);
        page[at + STATE] = UNREPORTED;
        page[at + ID_LENGTH] = (byte) length;
        System.arraycopy(id, offset, page, at + ID, length);
    }

    static void setLabels(byte[] page, int at, int number) {
        INT.set(page, at + LABELS, number);
    }

    /** Takes the parts that the report leaves behind, {@link #WITH_FIELDS} and {@link #SHIFTED}. */
    static void place(byte[] page, int at, Row row, long applied, long expires, int behind) {
        setOrder(page, at, row, applied, PLACED | behind, row.fixTime * 1000 < applied ? row.fixTime + 1 : 0);
        LONG.set(page, at + EXPIRES, expires);
        LONG.set(page, at + LON, pair(row.lonE7, row.latE7));
        LONG.set(page, at + SPEED, pair(row.speedMicros, row.headingE7));
    }

    /** Whether it is present, has this state but for these bits, and the version before this one. */
    static boolean isJustBefore(byte[] page, int at, long epoch, long seq, int state, int freeBits, long snapshot) {
        return ((getLong(page, at + SEQ) + 1 - seq)
                                | (getLong(page, at + EPOCH) ^ epoch)
                                | ((page[at + STATE] ^ state) & ~freeBits & 0xFF))
                        == 0
                && getLong(page, at + EXPIRES) > snapshot;
    }

    /** As {@link #place}, for a record that {@link #isJustBefore} the report. A fix time of -1 is none. */
    static void advance(
            byte[] page, int at, int state, long applied, long fixTime, long expires, long place, long motion) {
        LONG.set(page, at + SEQ, getLong(page, at + SEQ) + 1);
        LONG.set(page, at + APPLIED, applied);
        LONG.set(page, at + EXPIRES, expires);
        LONG.set(page, at + LON, place);
        LONG.set(page, at + SPEED, motion);
        LONG.set(page, at + STATE, (fixTime + 1) << 16 | page[at + ID_LENGTH] << 8 | state);
    }

    void unplace(Row row, long applied, int bits) {
        setOrder(page, at, row, applied, REMOVED | bits, 0);
    }

    static void readReport(byte[] page, int at, ObjectState into) {
        into.seq = getLong(page, at + SEQ);
        into.epoch = getLong(page, at + EPOCH);
        into.reported = taken(page, at);
        into.expires = getLong(page, at + EXPIRES);
        into.lonE7 = lonE7(page, at);
        into.latE7 = latE7(page, at);
        into.speedMicros = speedMicros(page, at);
        into.headingE7 = (int) INT.get(page, at + HEADING);
    }

    /** Fills a row of {@link PageRows}. Its kind is the state's byte. A restore may have made the time to live negative. */
    void save(Sheet sheet, int row) {
        sheet.set(Columns.KIND, row, Byte.toUnsignedInt(page[at + STATE]));
        sheet.setText(Columns.ID, row, page, at + ID, idLength());
        sheet.set(PageRows.LABELS, row, labels());
        if (state() >= REMOVED) {
            sheet.set(Columns.EPOCH, row, epoch());
            sheet.set(Columns.SEQ, row, seq());
            sheet.set(PageRows.APPLIED, row, applied());
        }
        if (state() == PLACED) {
            sheet.set(Columns.LON_E7, row, lonE7());
            sheet.set(Columns.LAT_E7, row, latE7());
            sheet.set(Columns.SPEED_MICROS, row, speedMicros());
            sheet.set(
                    Columns.HEADING_E7,
                    row,
                    getInt(HEADING) == ObjectState.NO_HEADING ? Sheet.ABSENT : getInt(HEADING));
            sheet.set(Columns.FIX_MILLIS, row, fixTime() < 0 ? Sheet.ABSENT : fixTime());
            long expires = getLong(EXPIRES);
            sheet.set(Columns.TTL_MICROS, row, expires == ObjectState.NEVER ? Sheet.ABSENT : expires - taken(page, at));
        }
    }

    /** The other way round, for a slot that has just got the row's id. */
    void load(Sheet sheet, int row) {
        long state = sheet.get(Columns.KIND, row);
        Malformed.unless(state >>> Byte.SIZE == 0 && (state & STATE_BITS) != FREE, "a record has no state");
        LONG.set(page, at + STATE, (sheet.get(Columns.FIX_MILLIS, row, -1) + 1) << 16 | idLength() << 8 | state);
        setLabels(page, at, (int) sheet.get(PageRows.LABELS, row, 0));
        LONG.set(page, at + EPOCH, sheet.get(Columns.EPOCH, row, 0));
        LONG.set(page, at + SEQ, sheet.get(Columns.SEQ, row, 0));
        LONG.set(page, at + APPLIED, sheet.get(PageRows.APPLIED, row, 0));
        INT.set(page, at + LON, (int) sheet.get(Columns.LON_E7, row, 0));
        INT.set(page, at + LAT, (int) sheet.get(Columns.LAT_E7, row, 0));
        INT.set(page, at + SPEED, (int) sheet.get(Columns.SPEED_MICROS, row, 0));
        INT.set(page, at + HEADING, (int) sheet.get(Columns.HEADING_E7, row, ObjectState.NO_HEADING));
        long ttlMicros = sheet.get(Columns.TTL_MICROS, row);
        long expires = ttlMicros == Sheet.ABSENT ? ObjectState.NEVER : taken(page, at) + ttlMicros;
        LONG.set(page, at + EXPIRES, expires);
    }

    /** A hash of what {@link #stored} gives, but for a derived speed. */
    long digest(long seed) {
        long hash = IdBytes.longHash(page, at + ID, idLength(), seed) + state();
        if (state() >= REMOVED) {
            hash = mix(mix(mix(hash + seq()) + epoch()) + applied());
        }
        if (state() == PLACED) {
            hash = mix(mix(hash + getLong(EXPIRES)) + fixTime());
            hash = mix(mix(hash + pair(lonE7(), latE7())) + pair(Math.max(-1, speedMicros()), getInt(HEADING)));
        }
        return hash;
    }

    /** All but the labels. */
    StoredObject.Builder stored() {
        var stored = StoredObject.newBuilder()
                .setId(SpacePrefix.plain(page, at + ID, idLength()).toStringUtf8());
        if (state() >= REMOVED) {
            stored.setSeq(seq()).setEpoch(epoch()).setReported(applied());
        }
        if (state() != PLACED) {
            return stored;
        }
        if (speedMicros() >= 0) {
            stored.setSpeedMicros(speedMicros());
        } else {
            stored.setDerivedSpeedMicros(~speedMicros());
        }
        if (getInt(HEADING) != ObjectState.NO_HEADING) {
            stored.setHeadingE7(getInt(HEADING));
        }
        if (getLong(EXPIRES) != ObjectState.NEVER) {
            stored.setExpires(getLong(EXPIRES));
        }
        if (fixTime() >= 0) {
            stored.setFixTime(fixTime());
        }
        return stored.setPlaced(true).setLonE7(lonE7()).setLatE7(latE7());
    }

    /** Negative unless the report gave one that is earlier than its snapshot. */
    private long fixTime() {
        return fixTime(page, at);
    }

    private static long fixTime(byte[] page, int at) {
        return (getLong(page, at + STATE) >>> 16) - 1;
    }

    private static void setOrder(byte[] page, int at, Row row, long applied, int state, long fixTimeField) {
        LONG.set(page, at + SEQ, row.seq);
        LONG.set(page, at + EPOCH, row.epoch);
        LONG.set(page, at + APPLIED, applied);
        LONG.set(page, at + STATE, fixTimeField << 16 | page[at + ID_LENGTH] << 8 | state);
    }

    static long pair(int first, int second) {
        return (long) second << Integer.SIZE | Integer.toUnsignedLong(first);
    }

    private long getLong(int field) {
        return getLong(page, at + field);
    }

    private static long getLong(byte[] page, int offset) {
        return (long) LONG.get(page, offset);
    }

    private int getInt(int field) {
        return (int) INT.get(page, at + field);
    }
}

package io.starling.client;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;

import com.google.protobuf.ByteString;
import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.FieldValues;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import io.starling.client.internal.transport.Inputs;
import io.starling.client.internal.writes.Holders;
import io.starling.client.internal.writes.PagePool;
import io.starling.client.internal.writes.ReportFields;
import io.starling.client.internal.writes.Submission;
import io.starling.client.internal.writes.WritePage;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A list of writes that are kept as plain numbers, for callers who send too many to make an object of each. Fill
 * it, pass it to {@link StarlingClient#write(WriteBuffer, Consumer)}, clear it and fill it again. Not thread-safe.
 *
 * <pre>{@code
 * writes.update("car-1", 7, 13.4049, 52.5200).speed(12.5).heading(90).ttlSeconds(30);
 * }</pre>
 */
public final class WriteBuffer {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long HIGH_BITS = 0x8080808080808080L;

    /** Of a speed or a time to live, such that its millionths fit a cell. */
    private static final double MOST_UNITS = 1e9;

    private final PagePool pages = new PagePool();
    private WritePage page;

    /** The page's. */
    private Sheet sheet;

    /** Whether the page has been lent since it was last cleared. */
    private boolean shared;

    /** The row of the report that may get more fields, or -1. */
    private int open = -1;

    /** Those of its values that no cell can hold. They are invalid, and the gateway is to say why. */
    private Write.@Nullable Builder unfit;

    private byte[] tagBytes = {};
    private final ReportFields reportFields = new ReportFields();

    /** The writes whose text is not what the caller gave. They end as invalid, unsent. */
    private final BitSet garbled = new BitSet(0);

    public WriteBuffer() {
        this(16);
    }

    WriteBuffer(int expectedWrites) {
        page = pages.take(expectedWrites);
        sheet = page.sheet;
    }

    public int size() {
        return sheet.rows();
    }

    public void clear() {
        if (page.isShared()) {
            turnTo(pages.take(size() + size() / 8));
        }
        sheet.clear();
        shared = false;
        unfit = null;
        garbled.clear();
        open = -1;
    }

    /** Adds a write of any kind. A holder's release that has no key gets one, so that it applies only once. */
    public WriteBuffer add(Write write) {
        byte[] id = write.getId().getBytes(StandardCharsets.UTF_8);
        begin(hash(id, 0, id.length) | (goesAlone(write) ? WritePage.ALONE : 0));
        if (isPackable(write)) {
            sheet.setText(Columns.ID, open, id, 0, id.length);
            pack(write);
        } else {
            spellOut(withReleaseKey(withoutUnknownMotion(write)).toByteArray());
        }
        complete();
        return garbledUnless(Inputs.isText(write));
    }

    /** Adds a position report. The methods that follow add to it, each once at most. */
    public WriteBuffer update(String id, long seq, double lon, double lat) {
        byte[] utf8 = id.getBytes(StandardCharsets.UTF_8);
        return update(utf8, 0, utf8.length, seq, lon, lat).garbledUnless(Inputs.isText(id));
    }

    /** The same, for an id that is a range of UTF-8 bytes. */
    public WriteBuffer update(byte[] id, int offset, int length, long seq, double lon, double lat) {
        Objects.checkFromIndexSize(offset, length, id.length);
        // A gateway could not read the request, which other callers' writes may share.
        if (!isAscii(id, offset, length)
                && !ByteString.copyFrom(id, offset, length).isValidUtf8()) {
            throw new IllegalArgumentException("An id must be UTF-8, and these bytes are not: "
                    + Arrays.toString(Arrays.copyOfRange(id, offset, offset + length)));
        }
        begin(hash(id, offset, offset + length));
        sheet.setText(Columns.ID, open, id, offset, length);
        return seq(seq).place(lon, lat);
    }

    public WriteBuffer epoch(long epoch) {
        if (epoch < 0) {
            unfit().setEpoch(epoch);
        }
        return set(Columns.EPOCH, epoch > 0, epoch);
    }

    /** NaN counts as absent, for the heading too. */
    public WriteBuffer speed(double metersPerSecond) {
        boolean fits = metersPerSecond >= 0 && metersPerSecond <= MOST_UNITS;
        if (!fits && isKnown(metersPerSecond)) {
            unfit().setSpeed(metersPerSecond);
        }
        return set(Columns.SPEED_MICROS, fits, WriteRows.micros(metersPerSecond));
    }

    public WriteBuffer heading(double degrees) {
        boolean fits = degrees >= 0 && degrees <= 360;
        if (!fits && isKnown(degrees)) {
            unfit().setHeading(degrees);
        }
        return set(Columns.HEADING_E7, fits, WriteRows.headingE7(degrees));
    }

    public WriteBuffer ttlSeconds(double seconds) {
        boolean fits = seconds > 0 && seconds <= MOST_UNITS;
        if (!fits) {
            unfit().setTtlSeconds(seconds);
        }
        return set(Columns.TTL_MICROS, fits, WriteRows.ttlMicros(seconds));
    }

    /** When the position was taken, in milliseconds since 1970. */
    public WriteBuffer fixTime(long millis) {
        if (millis < 0) {
            unfit().setFixTime(millis);
        }
        return set(Columns.FIX_MILLIS, millis >= 0, millis);
    }

    public WriteBuffer tags(Tags tags) {
        return putShortAscii(tags.getValuesList()) && tags.getUnknownFields().isEmpty() ? this : putTags(tags);
    }

    /** The same without a message. The list is free for other use at once. */
    public WriteBuffer tags(List<String> tags) {
        return putShortAscii(tags)
                ? this
                : putTags(Tags.newBuilder().addAllValues(tags).build());
    }

    /** Replaces the fields that the object's reports have given. */
    public WriteBuffer fields(FieldValues fields) {
        Map<String, Double> values = fields.getValuesMap();
        return fields(
                List.copyOf(values.keySet()),
                values.values().stream().mapToDouble(value -> value).toArray());
    }

    /** The same without a message. It is quickest if each report names the same fields in the same order. */
    public WriteBuffer fields(List<String> names, double... values) {
        if (names.size() != values.length) {
            throw new IllegalArgumentException("The fields " + names + " have " + values.length + " values");
        }
        if (!reportFields.write(names, values, sheet, openRow())) {
            for (int index = 0; index < values.length; index++) {
                unfit().getFieldsBuilder().putValues(names.get(index), values[index]);
            }
            return garbledUnless(Inputs.isText(names));
        }
        return this;
    }

    /** The buffer is free for more at once. Writes that fill little of its page are copied, and others lent. */
    Submission submit(Consumer<WriteResults> callback, long nowNanos) {
        complete();
        boolean lends = !page.isSparse();
        shared |= lends;
        return new Submission(lends ? page : page.copy(), garbled.get(0, size()), callback, nowNanos);
    }

    private WriteBuffer garbledUnless(boolean isText) {
        if (!isText) {
            garbled.set(size() - 1);
        }
        return this;
    }

    private static boolean goesAlone(Write write) {
        return switch (write.getOp()) {
            case UPDATE, REMOVE, FORGET -> false;
            case RESTORE -> !write.getStored().hasKey();
            default -> true;
        };
    }

    /** A device that does not know its speed or heading may say NaN, which must not cost the fix. */
    private static Write withoutUnknownMotion(Write write) {
        if (Double.isFinite(write.getSpeed()) && Double.isFinite(write.getHeading())) {
            return write;
        }
        Write.Builder known = write.toBuilder();
        if (!Double.isFinite(write.getSpeed())) {
            known.clearSpeed();
        }
        if (!Double.isFinite(write.getHeading())) {
            known.clearHeading();
        }
        return known.build();
    }

    private static Write withReleaseKey(Write write) {
        Mark mark = write.getMark();
        if (mark.getDropCount() == 0
                || (mark.getAddCount() > 0 && !mark.getRenew())
                || mark.getHolder().isEmpty()
                || !mark.getKey().isEmpty()) {
            return write;
        }
        return write.toBuilder()
                .setMark(mark.toBuilder().setKey(UUID.randomUUID().toString()))
                .build();
    }

    private static boolean isPackable(Write write) {
        return (write.getOp() == Write.Op.UPDATE || write.getOp() == Write.Op.REMOVE)
                && write.hasLon() == write.hasLat()
                && !(write.hasMark() || write.hasStored() || write.hasForget())
                && write.getUnknownFields().isEmpty();
    }

    /** Phones send -1 for a speed or heading that they do not know. */
    private static boolean isKnown(double motion) {
        return Double.isFinite(motion) && motion != -1;
    }

    private void begin(long idHash) {
        complete();
        if (shared) {
            turnTo(page.copy());
            shared = false;
        }
        open = page.add(idHash);
    }

    private void turnTo(WritePage next) {
        page.release();
        page = next;
        sheet = next.sheet;
    }

    private void complete() {
        if (unfit != null) {
            ByteString write = WriteRows.spell(sheet, open).concat(unfit.build().toByteString());
            sheet.erase(open, open + 1);
            spellOut(write.toByteArray());
            unfit = null;
        }
        if (open >= 0) {
            open = -1;
            page.complete();
        }
    }

    private void pack(Write write) {
        set(Columns.KIND, write.getOp() != Write.Op.UPDATE, write.getOpValue()).epoch(write.getEpoch());
        if (write.hasSeq()) {
            seq(write.getSeq());
        }
        if (write.hasLon()) {
            place(write.getLon(), write.getLat());
        }
        if (write.hasSpeed()) {
            speed(write.getSpeed());
        }
        if (write.hasHeading()) {
            heading(write.getHeading());
        }
        if (write.hasTtlSeconds()) {
            ttlSeconds(write.getTtlSeconds());
        }
        if (write.hasFixTime()) {
            fixTime(write.getFixTime());
        }
        if (write.hasTags()) {
            tags(write.getTags());
        }
        if (write.hasFields()) {
            fields(write.getFields());
        }
    }

    private void spellOut(byte[] write) {
        sheet.set(Columns.KIND, open, WriteRows.OTHER);
        sheet.setText(Columns.PAYLOAD, open, write, 0, write.length);
    }

    private WriteBuffer seq(long seq) {
        if (seq < 0) {
            unfit().setSeq(seq);
        }
        return set(Columns.SEQ, seq >= 0, seq);
    }

    private WriteBuffer place(double lon, double lat) {
        boolean fits = Math.abs(lon) <= 180 && Math.abs(lat) <= 90;
        if (!fits) {
            unfit().setLon(lon).setLat(lat);
        }
        return set(Columns.LON_E7, fits, WriteRows.degreesE7(lon)).set(Columns.LAT_E7, fits, WriteRows.degreesE7(lat));
    }

    private WriteBuffer set(int column, boolean present, long value) {
        int row = openRow();
        if (present) {
            sheet.set(column, row, value);
        }
        return this;
    }

    private Write.Builder unfit() {
        openRow();
        unfit = unfit == null ? Write.newBuilder() : unfit;
        return unfit;
    }

    private int openRow() {
        if (open < 0) {
            throw new IllegalStateException("There is no report to add to. Call update first");
        }
        return open;
    }

    private WriteBuffer putTags(Tags tags) {
        sheet.setText(Columns.LIST, openRow(), tags.toByteArray(), 0, tags.getSerializedSize());
        return garbledUnless(Inputs.isText(tags.getValuesList()));
    }

    /** Returns false unless each tag takes one byte for its length and one for each character. */
    private boolean putShortAscii(List<String> tags) {
        int end = 0;
        int bits = 0;
        for (int i = 0; i < tags.size() && bits <= Byte.MAX_VALUE; i++) {
            String tag = tags.get(i);
            int at = end + 2;
            end = at + tag.length();
            tagBytes = end <= tagBytes.length ? tagBytes : Arrays.copyOf(tagBytes, 2 * end);
            tagBytes[at - 2] = Tags.VALUES_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
            tagBytes[at - 1] = (byte) tag.length();
            bits |= tag.length();
            for (int index = 0; index < tag.length(); index++) {
                bits |= tag.charAt(index);
                tagBytes[at + index] = (byte) tag.charAt(index);
            }
        }
        if (bits <= Byte.MAX_VALUE) {
            sheet.setText(Columns.LIST, openRow(), tagBytes, 0, end);
        }
        return bits <= Byte.MAX_VALUE;
    }

    private static boolean isAscii(byte[] id, int offset, int length) {
        long bits = 0;
        for (int at = offset; at < offset + length; at += Long.BYTES) {
            bits |= word(id, at, offset, offset + length);
        }
        return (bits & HIGH_BITS) == 0;
    }

    /** It leaves the bit {@link WritePage#ALONE} clear. */
    private static long hash(byte[] id, int from, int to) {
        long hash = (long) to - from;
        for (int at = from; at < to; at += Long.BYTES) {
            hash = ((Long.rotateLeft(hash, 29) * 0xC2B2AE3D27D4EB4FL) ^ word(id, at, from, to)) * 0x9E3779B97F4A7C15L;
        }
        return (hash >>> Holders.NUMBER_BITS) & ~WritePage.ALONE;
    }

    /** Eight bytes of an id. The last word overlaps the one before it, unless the id is shorter than one. */
    private static long word(byte[] id, int at, int from, int to) {
        if (to - from >= Long.BYTES) {
            return (long) LONG.get(id, Math.min(at, to - Long.BYTES));
        }
        long word = 0;
        for (int i = from; i < to; i++) {
            word = word << Byte.SIZE | Byte.toUnsignedLong(id[i]);
        }
        return word;
    }
}

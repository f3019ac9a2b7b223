package io.starling.cluster.ledger.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import io.starling.api.Varints;
import io.starling.api.v1.Forget;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Member;
import io.starling.api.v1.Write;
import io.starling.cluster.shards.Shards;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import io.starling.model.TagFields;
import io.starling.model.WriteFields;
import io.starling.model.WriteRules;
import io.starling.model.geo.Degrees;
import java.util.Arrays;
import java.util.TreeSet;

/** Packs valid writes one after another, in the form that {@link Row} reads. */
public final class RowWriter {
    /** A row's size at most, without its payload. */
    private static final int MOST_FIXED_BYTES = 128;

    private static final int USUAL_ROW_BYTES = 64;

    private static final int TAG_FIELD = Member.TAGS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private byte[] bytes;
    private int size;
    private int dearRows;

    public RowWriter(int expectedRows) {
        bytes = new byte[expectedRows * USUAL_ROW_BYTES + MOST_FIXED_BYTES];
    }

    /** The rows are the first {@link #size} bytes. */
    public byte[] bytes() {
        return bytes;
    }

    public int size() {
        return size;
    }

    /** Forgets the rows, and keeps the room that they took. */
    public void clear() {
        size = 0;
        dearRows = 0;
    }

    /** See {@link Row#REPORTS_PER_DEAR_ROW}. */
    public int dearRows() {
        return dearRows;
    }

    public int add(Write write) {
        return add(WriteFields.of(write));
    }

    /**
     * Appends a row and returns its shard.
     *
     * @throws BadInput if it names a shard that does not exist
     */
    public int add(WriteFields write) {
        boolean forget = write.getOpValue() == Write.Op.FORGET_VALUE;
        int shard =
                forget ? shardOf(write.getForget()) : IdBytes.shard(write.bytes(), write.idStart(), write.idLength());
        reserve(MOST_FIXED_BYTES);
        int row = size;
        int idBytes = Math.max(1, write.idLength());
        bytes[row + Row.ID] = 0;
        System.arraycopy(write.bytes(), write.idStart(), bytes, row + Row.ID, write.idLength());
        size = row + Row.ID + idBytes;
        putReport(row, write);
        long flags = write.getOpValue() | putOrder(write) | putTimes(row, write) | putPayload(write);
        Row.LONG.set(bytes, row, write.getSeq() << Row.SEQ_SHIFT | (long) idBytes << Byte.SIZE | flags);
        return shard;
    }

    private static int shardOf(Forget forget) {
        if (Integer.compareUnsigned(forget.getShard(), Shards.COUNT) >= 0) {
            throw BadInput.of("forget.shard must be below %d", Shards.COUNT);
        }
        return forget.getShard();
    }

    private void putReport(int row, WriteFields write) {
        int speedMicros = write.hasSpeed()
                ? (int) micros(write.getSpeed() < Limits.STORED_SPEED ? write.getSpeed() : Limits.STORED_SPEED)
                : ObjectState.NO_SPEED;
        int headingE7 = Degrees.toE7(write.getHeading() - 360 * pastHalfTurn(write.getHeading()));
        Row.INT.set(bytes, row + Row.PLACE, Degrees.toE7(write.getLon()));
        Row.INT.set(bytes, row + Row.PLACE + Integer.BYTES, Degrees.toE7(write.getLat()));
        Row.INT.set(bytes, row + Row.MOTION, speedMicros);
        Row.INT.set(bytes, row + Row.MOTION + Integer.BYTES, write.hasHeading() ? headingE7 : ObjectState.NO_HEADING);
    }

    /** Rounds the millionths of a number that is not negative. */
    private static long micros(double units) {
        return (long) (units * 1e6 + 0.5);
    }

    /** 1 or 0, without a branch, which would be guessed wrong for every other report. */
    private static int pastHalfTurn(double heading) {
        return (int) (Double.doubleToRawLongBits(180 - heading) >>> (Long.SIZE - 1));
    }

    /** Like the methods that follow, it returns the flags of what it has appended. */
    private int putOrder(WriteFields write) {
        if ((write.getEpoch() | write.getSeq() >>> (Long.SIZE - Row.SEQ_SHIFT)) == 0) {
            return 0;
        }
        putLong(write.getEpoch());
        putLong(write.getSeq());
        return Row.WIDE_ORDER;
    }

    private int putTimes(int row, WriteFields write) {
        int flags = 0;
        long ttlMicros = write.hasTtlSeconds() ? Math.max(1, micros(write.getTtlSeconds())) : 0;
        Row.INT.set(bytes, row + Row.TTL, (int) ttlMicros);
        if (ttlMicros >>> Integer.SIZE != 0) {
            flags |= Row.WIDE_TTL;
            putLong(ttlMicros);
        }
        if (write.hasFixTime()) {
            flags |= Row.FIX_TIME;
            putLong(Math.min(write.getFixTime(), Row.NO_FIX_TIME));
        }
        return flags;
    }

    private int putPayload(WriteFields write) {
        if (write.getOpValue() == Write.Op.UPDATE_VALUE) {
            return write.hasTags() ? putTags(write.bytes(), write.tags()) : 0;
        }
        return switch (write.getOpValue()) {
            case Write.Op.MARK_VALUE -> putMessage(sorted(write.getMark()));
            case Write.Op.RESTORE_VALUE -> putMessage(write.getStored());
            case Write.Op.FORGET_VALUE -> putMessage(write.getForget());
            default -> 0;
        };
    }

    /** A retry then has the same bytes, in whatever order its sender lists things. */
    private static Mark sorted(Mark mark) {
        var sorted = Mark.newBuilder()
                .setKey(WriteRules.needsKey(mark) || WriteRules.isKeyedRelease(mark) ? mark.getKey() : "")
                .setHolder(mark.getHolder())
                .setRenew(mark.getRenew())
                .addAllAdd(new TreeSet<>(mark.getAddList()))
                .addAllDrop(new TreeSet<>(mark.getDropList()));
        if (mark.hasCondition()) {
            sorted.getConditionBuilder()
                    .addAllAll(new TreeSet<>(mark.getCondition().getAllList()))
                    .addAllAny(new TreeSet<>(mark.getCondition().getAnyList()))
                    .addAllNone(new TreeSet<>(mark.getCondition().getNoneList()));
        }
        return sorted.build();
    }

    private int putTags(byte[] source, TagFields tags) {
        int flags = beginPayload(tags.encodedBytes());
        int at = size;
        for (int tag = 0; tag < tags.count(); tag++) {
            int length = tags.end(tag) - tags.start(tag);
            bytes[at] = TAG_FIELD;
            at = Varints.put(bytes, at + 1, length);
            copy(source, tags.start(tag), at, length);
            at += length;
        }
        size = at;
        return flags;
    }

    private int putMessage(MessageLite message) {
        dearRows++;
        ByteString payload = message.toByteString();
        int flags = beginPayload(payload.size());
        payload.copyTo(bytes, size);
        size += payload.size();
        return flags;
    }

    private int beginPayload(int length) {
        reserve(Integer.BYTES + length + Long.BYTES);
        Row.INT.set(bytes, size, length);
        size += length <= Row.MOST_NARROW_PAYLOAD ? 1 : Integer.BYTES;
        return length <= Row.MOST_NARROW_PAYLOAD ? Row.PAYLOAD : Row.PAYLOAD | Row.WIDE_PAYLOAD;
    }

    /** A short text goes as one word, for which there is room behind it. */
    private void copy(byte[] source, int from, int at, int length) {
        if (length <= Long.BYTES && from + Long.BYTES <= source.length) {
            Row.LONG.set(bytes, at, (long) Row.LONG.get(source, from));
        } else {
            System.arraycopy(source, from, bytes, at, length);
        }
    }

    private void putLong(long value) {
        Row.LONG.set(bytes, size, value);
        size += Long.BYTES;
    }

    private void reserve(int count) {
        if (size + count > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + count, bytes.length * 2));
        }
    }
}

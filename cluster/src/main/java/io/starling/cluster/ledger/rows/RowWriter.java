package io.starling.cluster.ledger.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.WireFormat;
import io.starling.api.Varints;
import io.starling.api.v1.Forget;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Member;
import io.starling.api.v1.Write;
import io.starling.cluster.env.Shards;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.model.TagFields;
import io.starling.model.WriteFields;
import io.starling.model.geo.Degrees;
import java.util.Arrays;
import java.util.TreeSet;

/** Packs valid writes one after another, in the form that {@link Row} reads. */
public final class RowWriter {
    /** A row's size at most, without its payload. */
    private static final int MOST_FIXED_BYTES = 128;

    private static final int USUAL_ROW_BYTES = 64;
    private static final int TAG_FIELD = Member.TAGS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private int room = GrowthLimit.ANY;
    private byte[] bytes;
    private int size;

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
    }

    /** Gives the rows that follow this {@link GrowthLimit}. */
    public void allow(int newRoom) {
        room = newRoom;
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
        int shard = forget ? shardOf(write.getForget()) : Ids.shard(write.bytes(), write.idStart(), write.idLength());
        reserve(MOST_FIXED_BYTES);
        int start = size;
        int idBytes = forget ? 1 : write.idLength();
        bytes[start + 1] = (byte) idBytes;
        bytes[start + 2] = 0;
        System.arraycopy(write.bytes(), write.idStart(), bytes, start + 2, write.idLength());
        int more = start + 2 + idBytes;
        size = more + 2;
        int flags = Row.MORE | room << Byte.SIZE | putBody(write);
        bytes[start] = (byte) flags;
        bytes[more] = (byte) (flags >> 8);
        bytes[more + 1] = (byte) (flags >> 16);
        return shard;
    }

    private static int shardOf(Forget forget) {
        if (Integer.compareUnsigned(forget.getShard(), Shards.COUNT) >= 0) {
            throw BadInput.of("forget.shard must be below %d", Shards.COUNT);
        }
        return forget.getShard();
    }

    /** Like the methods that it calls, it returns the flags of what it has put. */
    private int putBody(WriteFields write) {
        int op = write.getOpValue();
        return switch (op) {
            case Write.Op.UPDATE_VALUE -> op | putOrder(write) | putReport(write);
            case Write.Op.REMOVE_VALUE -> op | putOrder(write);
            case Write.Op.MARK_VALUE -> op | Row.SINCE_FORMAT_3 | putTtl(write) | putPayload(sorted(write.getMark()));
            case Write.Op.RESTORE_VALUE -> op | putPayload(write.getStored());
            default -> Write.Op.RESTORE_VALUE | Row.FORGET | putPayload(write.getForget());
        };
    }

    /** A retry then has the same bytes, in whatever order its sender lists things. */
    private static Mark sorted(Mark mark) {
        var sorted = Mark.newBuilder()
                .setKey(mark.getKey())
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

    private int putOrder(WriteFields write) {
        putCount(write.getSeq());
        if (write.getEpoch() == 0) {
            return 0;
        }
        putCount(write.getEpoch());
        return Row.EPOCH;
    }

    private int putReport(WriteFields write) {
        int flags = 0;
        putInt(Degrees.toE7(write.getLon()));
        putInt(Degrees.toE7(write.getLat()));
        if (write.hasSpeed()) {
            flags |= Row.SPEED;
            putInt((int) Math.round(Math.min(write.getSpeed(), Limits.STORED_SPEED) * 1e6));
        }
        if (write.hasHeading()) {
            flags |= Row.HEADING;
            double heading = write.getHeading();
            putInt(Degrees.toE7(heading > 180 ? heading - 360 : heading));
        }
        flags |= putTtl(write);
        if (write.hasFixTime()) {
            flags |= Row.FIX_TIME;
            putCount(Math.min(write.getFixTime(), Row.NO_FIX_TIME));
        }
        return write.hasTags() ? flags | putTags(write.bytes(), write.tags()) : flags;
    }

    private int putTtl(WriteFields write) {
        if (!write.hasTtlSeconds()) {
            return 0;
        }
        putCount(Math.max(1, Math.round(write.getTtlSeconds() * 1e6)));
        return Row.TTL;
    }

    private int putTags(byte[] source, TagFields tags) {
        int total = 0;
        for (int tag = 0; tag < tags.count(); tag++) {
            int length = tags.end(tag) - tags.start(tag);
            total += 1 + CodedOutputStream.computeUInt32SizeNoTag(length) + length;
        }
        putCount(total);
        reserve(total);
        for (int tag = 0; tag < tags.count(); tag++) {
            int length = tags.end(tag) - tags.start(tag);
            bytes[size++] = TAG_FIELD;
            putCount(length);
            System.arraycopy(source, tags.start(tag), bytes, size, length);
            size += length;
        }
        return Row.PAYLOAD;
    }

    private int putPayload(MessageLite message) {
        ByteString payload = message.toByteString();
        putCount(payload.size());
        reserve(payload.size());
        payload.copyTo(bytes, size);
        size += payload.size();
        return Row.PAYLOAD;
    }

    private void putInt(int value) {
        Row.INT.set(bytes, size, value);
        size += Integer.BYTES;
    }

    private void putCount(long value) {
        size = Varints.put(bytes, size, value);
    }

    private void reserve(int count) {
        if (size + count > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + count, bytes.length * 2));
        }
    }
}

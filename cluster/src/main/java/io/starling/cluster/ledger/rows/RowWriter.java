package io.starling.cluster.ledger.rows;

import com.google.protobuf.ByteString;
import io.starling.api.Varints;
import io.starling.api.v1.Write;
import io.starling.model.Limits;
import io.starling.model.WriteFields;
import io.starling.model.geo.Degrees;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Packs valid writes one after another, in the form that {@link Row} reads. */
public final class RowWriter {
    /** A row's size at most, without its payload. */
    private static final int MOST_FIXED_BYTES = 128;

    private static final int USUAL_ROW_BYTES = 64;
    private static final int KEPT_TAG_SETS = 64;

    // A request has few distinct sets of tags, and to sort and encode one costs more than the rest of a row.
    private final Map<List<String>, ByteString> encodedTags = new HashMap<>();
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
        if (encodedTags.size() > KEPT_TAG_SETS) {
            encodedTags.clear();
        }
    }

    public int add(Write write) {
        return add(WriteFields.of(write));
    }

    /** Appends a row and returns its shard. */
    public int add(WriteFields write) {
        reserve(MOST_FIXED_BYTES);
        int start = size;
        int idBytes = write.idLength();
        System.arraycopy(write.bytes(), write.idStart(), bytes, start + 2, idBytes);
        bytes[start + 1] = (byte) idBytes;
        size += 2 + idBytes;
        int flags = switch (write.getOpValue()) {
            case Write.Op.UPDATE_VALUE -> putOrder(write) | putReport(write);
            case Write.Op.REMOVE_VALUE -> putOrder(write);
            case Write.Op.MARK_VALUE -> putPayload(write.getMark().toByteString());
            default -> putPayload(write.getStored().toByteString());
        };
        bytes[start] = (byte) (flags | write.getOpValue());
        return Ids.shard(write.bytes(), write.idStart(), idBytes);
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
            putInt((int) Math.round(Math.min(write.getSpeed(), Limits.SPEED) * 1e6));
        }
        if (write.hasHeading()) {
            flags |= Row.HEADING;
            double heading = write.getHeading();
            putInt(Degrees.toE7(heading > 180 ? heading - 360 : heading));
        }
        if (write.hasTtlSeconds()) {
            flags |= Row.TTL;
            putCount(Math.max(1, Math.round(write.getTtlSeconds() * 1e6)));
        }
        if (write.hasTags()) {
            flags |= putPayload(encodedTags.computeIfAbsent(write.getTags(), Labels::encodeTags));
        }
        return flags;
    }

    private int putPayload(ByteString payload) {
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

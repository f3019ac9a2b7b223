package io.starling.client;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.starling.api.Fields;
import io.starling.api.Varints;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * A list of writes that are encoded as they are added, for callers who send too many to make an object of each. Fill
 * it, pass it to {@link StarlingClient#write(WriteBuffer, Consumer)}, clear it and fill it again. Not thread-safe.
 *
 * <pre>{@code
 * writes.update("car-1", 7, 13.4049, 52.5200).speed(12.5).heading(90).ttlSeconds(30);
 * }</pre>
 */
public final class WriteBuffer {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long HIGH_BITS = 0x8080808080808080L;

    /** A tag and a number take no more than this. */
    private static final int FIELD_BYTES = 11;

    /** A write's tag, and one byte for its length. A longer length is made room for when the write is complete. */
    private static final int PREFIX_BYTES = 2;

    private final Fields fields = new Fields();

    /** The writes as fields of a {@link WriteRequest}. */
    private byte[] bytes;

    private int end;
    private int[] starts;
    private long[] idHashes;
    private int size;

    /** The last write may get more fields, and lacks its length. */
    private boolean open;

    public WriteBuffer() {
        this(16);
    }

    WriteBuffer(int expectedWrites) {
        bytes = new byte[128 * Math.min(expectedWrites, 1 << 16)];
        starts = new int[expectedWrites + 1];
        idHashes = new long[expectedWrites + 1];
    }

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
        end = 0;
        open = false;
    }

    /** Adds a write of any kind. */
    public WriteBuffer add(Write write) {
        begin();
        int start = end;
        putMessage(write);
        idHashes[size - 1] = 0;
        for (fields.open(bytes, start, end); fields.next(); ) {
            if (fields.number() == Write.ID_FIELD_NUMBER) {
                idHashes[size - 1] = hash(bytes, fields.start(), fields.end());
                break;
            }
        }
        complete();
        return this;
    }

    /** Adds a position report. The methods that follow add to it, each once at most. */
    public WriteBuffer update(String id, long seq, double lon, double lat) {
        byte[] utf8 = id.getBytes(StandardCharsets.UTF_8);
        return update(utf8, 0, utf8.length, seq, lon, lat);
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
        begin();
        putVarint(Write.ID_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED, length);
        ensure(length);
        System.arraycopy(id, offset, bytes, end, length);
        idHashes[size - 1] = hash(id, offset, offset + length);
        end += length;
        putVarint(Write.SEQ_FIELD_NUMBER, WIRETYPE_VARINT, seq);
        putDouble(Write.LON_FIELD_NUMBER, lon);
        return putDouble(Write.LAT_FIELD_NUMBER, lat);
    }

    public WriteBuffer epoch(long epoch) {
        return putVarint(Write.EPOCH_FIELD_NUMBER, WIRETYPE_VARINT, epoch);
    }

    public WriteBuffer speed(double metersPerSecond) {
        return putDouble(Write.SPEED_FIELD_NUMBER, metersPerSecond);
    }

    public WriteBuffer heading(double degrees) {
        return putDouble(Write.HEADING_FIELD_NUMBER, degrees);
    }

    public WriteBuffer ttlSeconds(double seconds) {
        return putDouble(Write.TTL_SECONDS_FIELD_NUMBER, seconds);
    }

    /** When the position was taken, in milliseconds since 1970. */
    public WriteBuffer fixTime(long millis) {
        return putVarint(Write.FIX_TIME_FIELD_NUMBER, WIRETYPE_VARINT, millis);
    }

    public WriteBuffer tags(Tags tags) {
        putVarint(Write.TAGS_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED, tags.getSerializedSize());
        putMessage(tags);
        return this;
    }

    /** Copies the writes, so that the buffer is free for more. */
    Submission submit(Consumer<WriteResults> callback, long nowNanos) {
        complete();
        starts[size] = end;
        return new Submission(
                Arrays.copyOf(bytes, end),
                Arrays.copyOf(starts, size + 1),
                Arrays.copyOf(idHashes, size),
                callback,
                nowNanos);
    }

    private void begin() {
        complete();
        if (size + 1 == starts.length) {
            starts = Arrays.copyOf(starts, 2 * starts.length);
            idHashes = Arrays.copyOf(idHashes, starts.length);
        }
        starts[size++] = end;
        open = true;
        putVarint(WriteRequest.WRITES_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED, 0);
    }

    private void complete() {
        if (open) {
            open = false;
            int body = starts[size - 1] + PREFIX_BYTES;
            int length = end - body;
            if (length > Byte.MAX_VALUE) {
                int extra = CodedOutputStream.computeUInt32SizeNoTag(length) - 1;
                ensure(extra);
                System.arraycopy(bytes, body, bytes, body + extra, length);
                end += extra;
            }
            Varints.put(bytes, body - 1, length);
        }
    }

    private WriteBuffer putVarint(int field, int wireType, long value) {
        putTag(field, wireType);
        end = Varints.put(bytes, end, value);
        return this;
    }

    private WriteBuffer putDouble(int field, double value) {
        putTag(field, WIRETYPE_FIXED64);
        LONG.set(bytes, end, Double.doubleToRawLongBits(value));
        end += Long.BYTES;
        return this;
    }

    private void putTag(int field, int wireType) {
        if (!open) {
            throw new IllegalStateException("There is no report to add to. Call update first");
        }
        ensure(FIELD_BYTES);
        bytes[end++] = (byte) (field << 3 | wireType);
    }

    private void putMessage(MessageLite message) {
        int length = message.getSerializedSize();
        ensure(length);
        try {
            message.writeTo(CodedOutputStream.newInstance(bytes, end, length));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        end += length;
    }

    private void ensure(int length) {
        if (length > bytes.length - end) {
            bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(end, length), 2 * bytes.length));
        }
    }

    private static boolean isAscii(byte[] id, int offset, int length) {
        long bits = 0;
        for (int at = offset; at < offset + length; at += Long.BYTES) {
            bits |= word(id, at, offset, offset + length);
        }
        return (bits & HIGH_BITS) == 0;
    }

    private static long hash(byte[] id, int from, int to) {
        long hash = (long) to - from;
        for (int at = from; at < to; at += Long.BYTES) {
            hash = ((Long.rotateLeft(hash, 29) * 0xC2B2AE3D27D4EB4FL) ^ word(id, at, from, to)) * 0x9E3779B97F4A7C15L;
        }
        return hash >>> Holders.NUMBER_BITS;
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

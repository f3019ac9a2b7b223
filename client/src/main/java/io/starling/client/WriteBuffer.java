package io.starling.client;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.starling.api.Fields;
import io.starling.api.Varints;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.client.internal.transport.Inputs;
import io.starling.client.internal.writes.Holders;
import io.starling.client.internal.writes.Submission;
import io.starling.client.internal.writes.WritePage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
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

    private static final int LEAST_LENT_BYTES = 8 << 10;
    private static final int MOST_LENT_PAGES = 64;

    private final Fields fields = new Fields();

    private WritePage page;

    /** Earlier pages that submissions may still read, oldest first. */
    private final ArrayDeque<WritePage> lent = new ArrayDeque<>(0);

    /** The page's. */
    private byte[] bytes;

    private int end;
    private int size;

    /** The last write may get more fields, and lacks its length. */
    private boolean open;

    /** The writes whose text is not what the caller gave. They end as invalid, unsent. */
    private final BitSet garbled = new BitSet(0);

    public WriteBuffer() {
        this(16);
    }

    WriteBuffer(int expectedWrites) {
        page = new WritePage(expectedWrites, 128 * Math.min(expectedWrites, 1 << 16));
        bytes = page.bytes;
    }

    public int size() {
        return size;
    }

    public void clear() {
        if (page.readers.get() > 0) {
            lent.add(page);
            page = lent.element().readers.get() == 0 ? lent.remove() : new WritePage(size + size / 8, end + end / 8);
            bytes = page.bytes;
        }
        if (lent.size() > MOST_LENT_PAGES) {
            lent.remove();
        }
        size = 0;
        end = 0;
        garbled.clear();
        open = false;
    }

    /** Adds a write of any kind. A holder's release that has no key gets one, so that it applies only once. */
    public WriteBuffer add(Write write) {
        begin(0);
        int start = end;
        putMessage(withReleaseKey(withoutUnknownMotion(write)));
        page.idHashes[size - 1] = goesAlone(write) ? WritePage.ALONE : 0;
        for (fields.open(bytes, start, end); fields.next(); ) {
            if (fields.number() == Write.ID_FIELD_NUMBER) {
                page.idHashes[size - 1] |= hash(bytes, fields.start(), fields.end());
                break;
            }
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
        begin(4 * FIELD_BYTES + length);
        byte[] out = bytes;
        int at = putVarint(out, end, Write.ID_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED, length);
        System.arraycopy(id, offset, out, at, length);
        page.idHashes[size - 1] = hash(id, offset, offset + length);
        at = putVarint(out, at + length, Write.SEQ_FIELD_NUMBER, WIRETYPE_VARINT, seq);
        at = putDouble(out, at, Write.LON_FIELD_NUMBER, lon);
        end = putDouble(out, at, Write.LAT_FIELD_NUMBER, lat);
        return this;
    }

    public WriteBuffer epoch(long epoch) {
        return putVarint(Write.EPOCH_FIELD_NUMBER, WIRETYPE_VARINT, epoch);
    }

    /** NaN counts as absent, for the heading too. */
    public WriteBuffer speed(double metersPerSecond) {
        return Double.isFinite(metersPerSecond) ? putDouble(Write.SPEED_FIELD_NUMBER, metersPerSecond) : this;
    }

    public WriteBuffer heading(double degrees) {
        return Double.isFinite(degrees) ? putDouble(Write.HEADING_FIELD_NUMBER, degrees) : this;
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
        return garbledUnless(Inputs.isText(tags.getValuesList()));
    }

    /** The same without a message. The list is free for other use at once. */
    public WriteBuffer tags(List<String> tags) {
        int start = end;
        if (putShortAscii(tags)) {
            return this;
        }
        end = start;
        return tags(Tags.newBuilder().addAllValues(tags).build());
    }

    /** The buffer is free for more at once. Writes that fill little of its page are copied, and others lent. */
    Submission submit(Consumer<WriteResults> callback, long nowNanos) {
        complete();
        page.starts[size] = end;
        boolean lends = end >= LEAST_LENT_BYTES && end > bytes.length / 2;
        return new Submission(lends ? page : page.copy(size), size, garbled.get(0, size), callback, nowNanos);
    }

    private WriteBuffer garbledUnless(boolean isText) {
        if (!isText) {
            garbled.set(size - 1);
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

    /** Starts a write that has room for so many bytes. */
    private void begin(int length) {
        complete();
        if (size + 1 == page.starts.length) {
            page.makeRoomForWrites();
        }
        ensure(PREFIX_BYTES + length);
        page.starts[size++] = end;
        open = true;
        bytes[end] = (WriteRequest.WRITES_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
        end += PREFIX_BYTES;
    }

    private void complete() {
        if (open) {
            open = false;
            int body = page.starts[size - 1] + PREFIX_BYTES;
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
        ensureField();
        end = putVarint(bytes, end, field, wireType, value);
        return this;
    }

    private WriteBuffer putDouble(int field, double value) {
        ensureField();
        end = putDouble(bytes, end, field, value);
        return this;
    }

    private void ensureField() {
        if (!open) {
            throw new IllegalStateException("There is no report to add to. Call update first");
        }
        ensure(FIELD_BYTES);
    }

    private static int putVarint(byte[] out, int at, int field, int wireType, long value) {
        out[at] = (byte) (field << 3 | wireType);
        return Varints.put(out, at + 1, value);
    }

    private static int putDouble(byte[] out, int at, int field, double value) {
        out[at] = (byte) (field << 3 | WIRETYPE_FIXED64);
        LONG.set(out, at + 1, Double.doubleToRawLongBits(value));
        return at + 1 + Long.BYTES;
    }

    /** Returns false, perhaps half way, unless each tag takes one byte for its length and one for each character. */
    private boolean putShortAscii(List<String> tags) {
        int length = 0;
        for (int i = 0; i < tags.size(); i++) {
            length += PREFIX_BYTES + tags.get(i).length();
        }
        putVarint(Write.TAGS_FIELD_NUMBER, WIRETYPE_LENGTH_DELIMITED, length);
        ensure(length);
        byte[] out = bytes;
        int bits = 0;
        for (int i = 0; i < tags.size(); i++) {
            String tag = tags.get(i);
            int at = end + PREFIX_BYTES;
            out[at - 2] = Tags.VALUES_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED;
            out[at - 1] = (byte) tag.length();
            bits |= tag.length();
            for (int index = 0; index < tag.length(); index++) {
                bits |= tag.charAt(index);
                out[at + index] = (byte) tag.charAt(index);
            }
            end = at + tag.length();
        }
        return bits <= Byte.MAX_VALUE;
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
            page.bytes = bytes;
        }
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

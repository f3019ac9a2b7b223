package io.starling.server.api.json;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.starling.api.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A growing array for the few kinds of line that are nearly all of HTTP's bytes. A generator would spend more on its state
 * and on the fields' names than on their values.
 */
public final class ByteBuilder {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] EMPTY = new byte[0];
    private static final int MOST_NUMBER_BYTES = 30;
    private static final int E7 = 10_000_000;
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private byte[] bytes = EMPTY;
    private int size;

    public static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }

    /** Where the first line in the range ends, which is at its line feed or else at the range's end. */
    public static int lineEnd(byte[] text, int from, int to) {
        int at = from;
        for (; at <= to - Long.BYTES; at += Long.BYTES) {
            long feeds = below(1, (long) WORD.get(text, at) ^ ('\n' * ONES));
            if (feeds != 0) {
                return at + Long.numberOfTrailingZeros(feeds) / Byte.SIZE;
            }
        }
        while (at < to && text[at] != '\n') {
            at++;
        }
        return at;
    }

    /** Valid until more is added. */
    public byte[] array() {
        return bytes;
    }

    public int size() {
        return size;
    }

    public byte[] toArray() {
        return Arrays.copyOf(bytes, size);
    }

    public ByteBuilder clear() {
        size = 0;
        return this;
    }

    /** Also frees the array if it is larger than this. */
    public ByteBuilder clear(long keptBytes) {
        if (bytes.length > keptBytes) {
            bytes = EMPTY;
        }
        return clear();
    }

    /** Drops all from this place on. */
    public void cut(int place) {
        size = place;
    }

    /** Adds bytes that the caller fills, and returns where they start. */
    public int extend(int count) {
        reserve(count);
        size += count;
        return size - count;
    }

    /** Adds one byte. */
    public ByteBuilder add(int low) {
        reserve(1);
        bytes[size++] = (byte) low;
        return this;
    }

    public ByteBuilder add(byte[] source) {
        return add(source, 0, source.length);
    }

    public ByteBuilder add(byte[] source, int from, int to) {
        int at = extend(to - from);
        System.arraycopy(source, from, bytes, at, to - from);
        return this;
    }

    public ByteBuilder varint(long value) {
        reserve(MOST_NUMBER_BYTES);
        size = Varints.put(bytes, size, value);
        return this;
    }

    public ByteBuilder fixed64(long value) {
        int at = extend(Long.BYTES);
        WORD.set(bytes, at, value);
        return this;
    }

    public ByteBuilder whole(long value) {
        reserve(MOST_NUMBER_BYTES);
        size = NumberOutput.outputLong(value, bytes, size);
        return this;
    }

    /** One to seven decimals, straight from the integer so that no rounding can creep in. */
    public ByteBuilder decimal(long e7) {
        if (e7 < 0) {
            add('-');
        }
        int point = whole(Math.abs(e7 / E7)).size;
        reserve(MOST_NUMBER_BYTES);
        // A leading 1 keeps the zeros after it, and the point then takes its place.
        int end = NumberOutput.outputInt(E7 + (int) Math.abs(e7 % E7), bytes, point);
        bytes[point] = '.';
        while (end > point + 2 && bytes[end - 1] == '0') {
            end--;
        }
        size = end;
        return this;
    }

    /** As a JSON string. */
    public ByteBuilder quoted(String text) {
        return add('"').add(JsonStringEncoder.getInstance().quoteAsUTF8(text)).add('"');
    }

    public ByteBuilder quoted(byte[] utf8, int from, int to) {
        return needsEscapes(utf8, from, to)
                ? quoted(new String(utf8, from, to - from, StandardCharsets.UTF_8))
                : add('"').add(utf8, from, to).add('"');
    }

    private static boolean needsEscapes(byte[] utf8, int from, int to) {
        int at = from;
        long found = 0;
        for (; at <= to - Long.BYTES; at += Long.BYTES) {
            long word = (long) WORD.get(utf8, at);
            found |= below(' ', word) | below(1, word ^ ('"' * ONES)) | below(1, word ^ ('\\' * ONES));
        }
        for (; at < to; at++) {
            found |= Byte.toUnsignedInt(utf8[at]) < ' ' || utf8[at] == '"' || utf8[at] == '\\' ? 1 : 0;
        }
        return found != 0;
    }

    /** Its lowest bit is in the word's first byte that is below the limit, and it is 0 if there is none. */
    private static long below(int limit, long word) {
        return (word - limit * ONES) & ~word & HIGH_BITS;
    }

    private void reserve(int more) {
        if (more > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(size + more, Math.max(64, 2 * bytes.length)));
        }
    }

    /** Writes a finite number so that it is read back as the same. */
    ByteBuilder number(double value) {
        double e7 = Math.rint(value * 1e7);
        if (Math.abs(e7) < 1e15 && e7 / 1e7 == value) {
            return decimal((long) e7);
        }
        return add(ascii(
                Math.abs(value) < 0x1p53 && value == Math.rint(value)
                        ? Long.toString((long) value)
                        : NumberOutput.toString(value, true)));
    }
}

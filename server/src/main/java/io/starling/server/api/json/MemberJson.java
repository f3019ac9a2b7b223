package io.starling.server.api.json;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.starling.api.Fields;
import io.starling.api.v1.Member;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.charset.StandardCharsets;

/**
 * A growing array into which members are written as JSON. They are nearly all the bytes that HTTP sends, and a generator
 * spends more on its state and on the fields' names than on their values.
 */
final class MemberJson {
    static final int MOST_NUMBER_BYTES = 30;

    private static final int E7 = 10_000_000;
    private static final byte[] ID = ascii("{\"id\":");
    private static final byte[] EPOCH = ascii(",\"epoch\":");
    private static final byte[] SEQ = ascii(",\"seq\":");
    private static final byte[] LON = ascii(",\"lon\":");
    private static final byte[] LAT = ascii(",\"lat\":");
    private static final byte[] METERS = ascii(",\"meters\":");
    private static final byte[] TAGS = ascii(",\"tags\":[");
    private static final byte[] MARKS = ascii(",\"marks\":[");
    private static final byte[] SPEED_CLASS = ascii(",\"speedClass\":");
    private static final byte[] AGE = ascii(",\"ageMs\":");

    byte[] bytes = ByteArrays.EMPTY_ARRAY;
    int size;

    /** Writes all of a member that holds at any snapshot. It is {@code measured} when its query has a centre. */
    void start(MemberFields member, boolean measured) {
        add(ID);
        text(member.bytes(), member.idStart, member.idEnd);
        if (member.epoch != 0) {
            whole(EPOCH, member.epoch);
        }
        whole(SEQ, member.seq);
        decimal(LON, member.lonE7);
        decimal(LAT, member.latE7);
        if (measured) {
            decimal(METERS, Math.round(member.meters * 1e4) * 1000);
        }
        labels(TAGS, member, Member.TAGS_FIELD_NUMBER);
        if (member.marked) {
            labels(MARKS, member, Member.MARKS_FIELD_NUMBER);
        }
        whole(SPEED_CLASS, member.speedClass);
    }

    void end(long reported, long snapshot) {
        whole(AGE, ageMs(reported, snapshot));
        add('}');
    }

    static long ageMs(long reported, long snapshot) {
        return (snapshot - reported) / 1000;
    }

    /** Writes one to seven decimals, straight from the integer so that no rounding can creep in, and returns the end. */
    static int decimal(long e7, byte[] into, int from) {
        int point = from;
        if (e7 < 0) {
            into[point++] = '-';
        }
        point = NumberOutput.outputLong(Math.abs(e7 / E7), into, point);
        // A leading 1 keeps the zeros after it, and the point then takes its place.
        int end = NumberOutput.outputInt(E7 + (int) Math.abs(e7 % E7), into, point);
        into[point] = '.';
        while (end > point + 2 && into[end - 1] == '0') {
            end--;
        }
        return end;
    }

    void add(char ascii) {
        reserve(1);
        bytes[size++] = (byte) ascii;
    }

    void add(byte[] source) {
        add(source, 0, source.length);
    }

    void add(byte[] source, int from, int to) {
        reserve(to - from);
        System.arraycopy(source, from, bytes, size, to - from);
        size += to - from;
    }

    private void whole(byte[] name, long value) {
        add(name);
        reserve(MOST_NUMBER_BYTES);
        size = NumberOutput.outputLong(value, bytes, size);
    }

    private void decimal(byte[] name, long e7) {
        add(name);
        reserve(MOST_NUMBER_BYTES);
        size = decimal(e7, bytes, size);
    }

    private void labels(byte[] name, MemberFields member, int number) {
        add(name);
        int first = size;
        for (Fields label = member.labels(); label.next(); ) {
            if (label.number() == number) {
                if (size > first) {
                    add(',');
                }
                text(label.bytes(), label.start(), label.end());
            }
        }
        add(']');
    }

    private void text(byte[] utf8, int from, int to) {
        add('"');
        if (needsEscapes(utf8, from, to)) {
            add(JsonStringEncoder.getInstance().quoteAsUTF8(new String(utf8, from, to - from, StandardCharsets.UTF_8)));
        } else {
            add(utf8, from, to);
        }
        add('"');
    }

    private static boolean needsEscapes(byte[] utf8, int from, int to) {
        for (int i = from; i < to; i++) {
            if (Byte.toUnsignedInt(utf8[i]) < ' ' || utf8[i] == '"' || utf8[i] == '\\') {
                return true;
            }
        }
        return false;
    }

    private void reserve(int more) {
        if (size + more > bytes.length) {
            bytes = ByteArrays.grow(bytes, size + more + 256, size);
        }
    }

    private static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}

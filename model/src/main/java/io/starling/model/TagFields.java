package io.starling.model;

import com.google.protobuf.WireFormat;
import io.starling.api.Cursor;
import io.starling.api.Fields;
import io.starling.api.Varints;
import io.starling.api.v1.Tags;

/** Where the tags of one write lie in its bytes, sorted and without repeats. A fleet may have a set for each object. */
public final class TagFields {
    private final Fields field = new Fields();

    /** The start in the high half, and the end in the low one. */
    private final long[] ranges = new long[Limits.TAGS];

    private final long[] unsorted = new long[Limits.TAGS];
    private final long[] heads = new long[Limits.TAGS];

    private int count;
    private int encodedBytes;
    private boolean withinLimits;

    TagFields() {}

    public int count() {
        return count;
    }

    public int start(int tag) {
        return (int) (ranges[tag] >> Integer.SIZE);
    }

    public int end(int tag) {
        return (int) ranges[tag];
    }

    /** Their length as the fields of a message, with tags of one byte. */
    public int encodedBytes() {
        return encodedBytes;
    }

    /** If not, the ranges mean nothing. */
    boolean isWithinLimits() {
        return withinLimits;
    }

    /** Reads a {@link Tags}, and throws {@link Cursor.Broken} if it is none. */
    void read(byte[] bytes, int from, int to) {
        count = 0;
        encodedBytes = 0;
        withinLimits = true;
        boolean ascii = Utf8.isAscii(bytes, from, to);
        int given = 0;
        for (field.open(bytes, from, to); field.next(); ) {
            if (field.number() != Tags.VALUES_FIELD_NUMBER || field.type() != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                throw new Cursor.Broken("its tags have a field that is no text, or that this server does not know");
            }
            if (!ascii && !Utf8.isValid(field.bytes(), field.start(), field.end())) {
                throw new Cursor.Broken("a tag is not in UTF-8");
            }
            withinLimits &= ++given <= Limits.TAGS && field.value() >= 1 && field.value() <= Limits.TAG_BYTES;
            if (withinLimits) {
                unsorted[given - 1] = (long) field.start() << Integer.SIZE | field.end();
            }
        }
        if (withinLimits && !(ascii && bytes.length - to >= Long.BYTES && sortByHeads(bytes, given))) {
            for (int tag = 0; tag < given; tag++) {
                insert((int) (unsorted[tag] >> Integer.SIZE), (int) unsorted[tag]);
            }
        }
    }

    /** Sorts tags in ASCII without a branch that depends on them. Returns false if two begin with the same eight bytes. */
    private boolean sortByHeads(byte[] bytes, int given) {
        int allBytes = 0;
        for (int tag = 0; tag < given; tag++) {
            int start = (int) (unsorted[tag] >> Integer.SIZE);
            int length = (int) unsorted[tag] - start;
            heads[tag] = Long.reverseBytes(Varints.word(bytes, start))
                    & (-1L << (Byte.SIZE * Math.max(0, Long.BYTES - length)));
            allBytes += fieldBytes(length);
        }
        int allRanks = 0;
        for (int tag = 0; tag < given; tag++) {
            int rank = 0;
            for (int other = 0; other < given; other++) {
                rank += (int) ((heads[other] - heads[tag]) >>> (Long.SIZE - 1));
            }
            ranges[rank] = unsorted[tag];
            allRanks += rank;
        }
        if (2 * allRanks != given * (given - 1)) {
            return false;
        }
        count = given;
        encodedBytes = allBytes;
        return true;
    }

    private static int fieldBytes(int length) {
        return length + (length < 128 ? 2 : 3);
    }

    private void insert(int from, int to) {
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            int order = Utf8.compare(field.bytes(), start(middle), end(middle), from, to);
            if (order == 0) {
                return;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        for (int later = count++; later > low; later--) {
            ranges[later] = ranges[later - 1];
        }
        encodedBytes += fieldBytes(to - from);
        ranges[low] = (long) from << Integer.SIZE | to;
    }
}

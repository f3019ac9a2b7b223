package io.starling.model;

import com.google.protobuf.WireFormat;
import io.starling.api.Cursor;
import io.starling.api.Fields;
import io.starling.api.v1.Tags;

/** Where the tags of one write lie in its bytes, sorted and without repeats. A fleet may have a set for each object. */
public final class TagFields {
    private final Fields field = new Fields();

    /** The start in the high half, and the end in the low one. */
    private final long[] ranges = new long[Limits.TAGS];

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
        int given = 0;
        for (field.open(bytes, from, to); field.next(); ) {
            if (field.number() != Tags.VALUES_FIELD_NUMBER || field.type() != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                throw new Cursor.Broken("its tags have a field that is no text, or that this server does not know");
            }
            if (!Utf8.isValid(field.bytes(), field.start(), field.end())) {
                throw new Cursor.Broken("a tag is not in UTF-8");
            }
            withinLimits &= ++given <= Limits.TAGS && field.value() >= 1 && field.value() <= Limits.TAG_BYTES;
            if (withinLimits) {
                insert(field.start(), field.end());
            }
        }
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
        encodedBytes += to - from + (to - from < 128 ? 2 : 3);
        ranges[low] = (long) from << Integer.SIZE | to;
    }
}

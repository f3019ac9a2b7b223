package io.starling.index.labels;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import io.starling.api.Fields;
import io.starling.api.Varints;
import io.starling.api.v1.Member;
import io.starling.index.store.ByteStrings;
import io.starling.model.IndexBytes;
import io.starling.model.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each tag once, and each combination of tags and marks once, as a list of tag numbers. Both are known by small
 * numbers. A mark counts as the tag with the same text.
 */
public final class LabelSets {
    /** In place of a set: there is no such object. */
    public static final int ABSENT = -1;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    /** A field's tag and length, and the longest text. */
    private static final int MOST_LABEL_BYTES = 3 + Limits.TAG_BYTES;

    /** A set with this many users keeps its encoding. For an object's own set that would double the memory. */
    private static final int SHARED_USERS = 3;

    private final ByteStrings tags = new ByteStrings();

    /** Each label is an int: twice its tag, plus 1 for a mark. */
    private final ByteStrings sets = new ByteStrings();

    private byte[] @Nullable [] encodings = {};
    private final Fields fields = new Fields();
    private byte[] text = {};
    private byte[] parsed = {};

    /** Adds a user to the set that is encoded as the fields of a {@code Member}, and returns its number. */
    public int acquire(ByteString encoded) {
        if (text.length < encoded.size()) {
            text = new byte[encoded.size()];
            parsed = new byte[2 * encoded.size()];
        }
        encoded.copyTo(text, 0);
        int length = 0;
        for (fields.open(text, 0, encoded.size()); fields.next(); length += Integer.BYTES) {
            int tag = tags.acquire(text, fields.start(), fields.end() - fields.start());
            INTS.set(parsed, length, 2 * tag + (fields.number() == Member.MARKS_FIELD_NUMBER ? 1 : 0));
        }
        int set = sets.acquire(parsed, 0, length);
        if (sets.users(set) > 1) {
            releaseTags(set);
        } else if (set >= encodings.length) {
            encodings = Arrays.copyOf(encodings, set + set / 2 + 4);
        }
        return set;
    }

    public void release(int set) {
        if (sets.users(set) == 1) {
            releaseTags(set);
            encodings[set] = null;
        }
        sets.release(set);
    }

    /** Keeps a tag's number valid until it is released, whether or not an object has it. */
    public int acquireTag(ByteString name) {
        return tags.acquire(name.toByteArray(), 0, name.size());
    }

    public void retainTag(int tag) {
        tags.retain(tag);
    }

    public void releaseTag(int tag) {
        tags.release(tag);
    }

    /** Counts its labels. */
    public int size(int set) {
        return sets.get(set).length / Integer.BYTES;
    }

    public int tag(int set, int index) {
        return (int) INTS.get(sets.get(set), index * Integer.BYTES) >>> 1;
    }

    public boolean has(int set, int tag) {
        byte[] labels = sets.get(set);
        int found = 0;
        for (int at = 0; at < labels.length; at += Integer.BYTES) {
            found |= ((int) INTS.get(labels, at) >>> 1 ^ tag) - 1;
        }
        return found < 0;
    }

    /** Returns at least the length of the set's encoding. */
    public int mostBytes(int set) {
        byte[] encoding = encodings[set];
        return encoding != null ? encoding.length : size(set) * MOST_LABEL_BYTES;
    }

    /** Writes the set as the fields of a {@code Member}, and returns where they end. */
    public int write(int set, byte[] target, int start) {
        byte[] encoding = encodings[set];
        if (encoding == null) {
            return encode(set, target, start);
        }
        System.arraycopy(encoding, 0, target, start, encoding.length);
        return start + encoding.length;
    }

    /** Every set's number is below this. */
    public int limit() {
        return sets.limit();
    }

    /** The tags and sets in use. */
    public int size() {
        return tags.size() + sets.size();
    }

    public long bytes() {
        return IndexBytes.ofLabels(tags.bytes(), tags.size())
                + IndexBytes.ofSets(sets.size(), sets.bytes() / Integer.BYTES);
    }

    private int encode(int set, byte[] target, int start) {
        byte[] labels = sets.get(set);
        int end = start;
        for (int at = 0; at < labels.length; at += Integer.BYTES) {
            int label = (int) INTS.get(labels, at);
            int field = label % 2 == 0 ? Member.TAGS_FIELD_NUMBER : Member.MARKS_FIELD_NUMBER;
            byte[] name = tags.get(label >>> 1);
            target[end] = (byte) (field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED);
            end = Varints.put(target, end + 1, name.length);
            System.arraycopy(name, 0, target, end, name.length);
            end += name.length;
        }
        if (sets.users(set) >= SHARED_USERS) {
            encodings[set] = Arrays.copyOfRange(target, start, end);
        }
        return end;
    }

    private void releaseTags(int set) {
        for (int i = size(set) - 1; i >= 0; i--) {
            tags.release(tag(set, i));
        }
    }
}

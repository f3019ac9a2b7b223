package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.starling.api.Cursor;
import io.starling.api.Fields;
import io.starling.cluster.ledger.catalog.LabelFilter;
import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.wire.LabelRecord;
import io.starling.model.IndexBytes;
import io.starling.model.ObjectState;
import io.starling.model.Utf8;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A view of an encoded {@link LabelRecord} behind a short head, in an array that never changes. */
final class LabelSet {
    // The head: where the tags end, where the marks end, and how many of both there are.
    private static final int TAGS_END = 0;
    private static final int MARKS_END = 2;
    private static final int COUNT = 4;
    private static final int HEAD = 6;

    /** The set's spare room and its places in {@link LabelSetPool}. */
    private static final int OVERHEAD_BYTES = 48;

    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    static final LabelSet EMPTY = of(ByteString.EMPTY);

    final byte[] bytes;

    LabelSet(byte[] bytes) {
        this.bytes = bytes;
    }

    /** @throws Malformed if the bytes are no record */
    static LabelSet of(ByteString encoded) {
        byte[] bytes = new byte[HEAD + encoded.size()];
        encoded.copyTo(bytes, HEAD);
        return withHead(bytes);
    }

    /** @throws Malformed if the bytes are not just tags */
    LabelSet withTags(byte[] tags, int offset, int length) {
        int rest = bytes.length - head(TAGS_END);
        byte[] joined = new byte[HEAD + length + rest];
        System.arraycopy(tags, offset, joined, HEAD, length);
        System.arraycopy(bytes, head(TAGS_END), joined, HEAD + length, rest);
        LabelSet set = withHead(joined);
        Malformed.unless(set.head(TAGS_END) == HEAD + length, "a report has more than tags");
        return set;
    }

    LabelSet withoutTags() {
        return withTags(bytes, 0, 0);
    }

    /** The set without the marks that this snapshot lacks. It is what a {@link LabelDraft} would build, but quickly. */
    LabelSet at(long snapshot) {
        long gone = 0;
        boolean expiring = false;
        boolean held = false;
        boolean dated = false;
        var field = new Fields(bytes, head(MARKS_END), bytes.length);
        for (int expiries = 0, holders = 0, versions = 0; field.next(); ) {
            if (field.number() == LabelRecord.MARK_EXPIRES_FIELD_NUMBER) {
                gone |= field.value() <= snapshot ? 1L << expiries : 0;
                expiring |= field.value() > snapshot && field.value() != ObjectState.NEVER;
                expiries++;
            } else if (field.number() == LabelRecord.MARK_HOLDERS_FIELD_NUMBER) {
                held |= (gone >>> holders++ & 1) == 0 && field.end() > field.start();
            } else if (field.number() == LabelRecord.MARK_VERSIONS_FIELD_NUMBER) {
                dated |= (gone >>> versions++ & 1) == 0 && field.end() > field.start();
            }
        }
        return gone == 0 ? this : without(gone, expiring ? gone : -1, held ? gone : -1, dated ? gone : -1);
    }

    /** The {@link RecentExpiries#keyOf} each mark that this snapshot lacks, and that of its holder alone. */
    long[] expiredAt(long snapshot) {
        var names = new LongArrayList();
        var holders = new LongArrayList();
        long gone = 0;
        var field = new Fields(bytes, head(TAGS_END), bytes.length);
        for (int expiries = 0; field.next(); ) {
            switch (field.number()) {
                case LabelRecord.MARKS_FIELD_NUMBER ->
                    names.add(RecentExpiries.hashOf(bytes, field.start(), field.end()));
                case LabelRecord.MARK_HOLDERS_FIELD_NUMBER ->
                    holders.add(RecentExpiries.hashOf(bytes, field.start(), field.end()));
                case LabelRecord.MARK_EXPIRES_FIELD_NUMBER ->
                    gone |= (field.value() <= snapshot ? 1L : 0) << expiries++;
                default -> {}
            }
        }
        var keys = new LongArrayList();
        for (; gone != 0; gone &= gone - 1) {
            int mark = Long.numberOfTrailingZeros(gone);
            long holder = mark < holders.size() ? holders.getLong(mark) : RecentExpiries.NO_TEXT;
            keys.add(RecentExpiries.keyOf(holder, names.getLong(mark)));
            keys.add(RecentExpiries.keyOf(holder, RecentExpiries.NO_TEXT));
        }
        return keys.toLongArray();
    }

    /** Takes a set's {@link #bytes} where they lie, since every report may ask. */
    static boolean hasTags(byte[] page, int at, byte[] tags, int offset, int length) {
        return (char) CHAR.get(page, at + TAGS_END) == HEAD + length
                && IdBytes.equal(page, at + HEAD, tags, offset, length);
    }

    static boolean hasMarks(byte[] page, int at) {
        return (char) CHAR.get(page, at + MARKS_END) > (char) CHAR.get(page, at + TAGS_END);
    }

    static int count(byte[] page, int at) {
        return (char) CHAR.get(page, at + COUNT);
    }

    static int shownBytes(byte[] page, int at) {
        return (char) CHAR.get(page, at + MARKS_END) - HEAD;
    }

    boolean hasMarks() {
        return hasMarks(bytes, 0);
    }

    ByteString encoded() {
        return UnsafeByteOperations.unsafeWrap(bytes, HEAD, bytes.length - HEAD);
    }

    /** The tags and marks, as regions get them. */
    ByteString shown() {
        return UnsafeByteOperations.unsafeWrap(bytes, HEAD, head(MARKS_END) - HEAD);
    }

    /** Has the reader step through the tags and marks. */
    void openShown(Fields reader) {
        reader.open(bytes, HEAD, head(MARKS_END));
    }

    /** The same for all that follows them. */
    void openRest(Fields reader) {
        reader.open(bytes, head(MARKS_END), bytes.length);
    }

    long hashOfShown() {
        return IdBytes.longHash(bytes, HEAD, shownBytes(), 0);
    }

    boolean matches(LabelFilter filter, Fields reader) {
        return filter.matches(bytes, HEAD, head(MARKS_END), reader);
    }

    boolean showsTheSameAs(LabelSet other) {
        return Arrays.equals(bytes, HEAD, head(MARKS_END), other.bytes, HEAD, other.head(MARKS_END));
    }

    /** When the first of its marks expires, or {@link ObjectState#NEVER}. */
    long due() {
        return hasMarks() ? least(LabelRecord.MARK_EXPIRES_FIELD_NUMBER, ObjectState.NEVER) : ObjectState.NEVER;
    }

    long keptFrom() {
        return least(LabelRecord.KEPT_FROM_FIELD_NUMBER, Long.MIN_VALUE);
    }

    /** Its tags and marks. */
    int count() {
        return count(bytes, 0);
    }

    int shownBytes() {
        return shownBytes(bytes, 0);
    }

    int heldBytes() {
        return OVERHEAD_BYTES + bytes.length;
    }

    /** What it takes in a region, besides its labels' own bytes. */
    int indexedBytes() {
        return (int) IndexBytes.ofSets(1, shownBytes(), count());
    }

    int weight() {
        return Growth.weightOfSet(bytes.length - HEAD, head(COUNT));
    }

    /** Each argument has a bit for every element to leave out of that list. */
    private LabelSet without(long marks, long expiries, long holders, long versions) {
        byte[] rest = bytes.clone();
        int size = head(TAGS_END);
        int marksEnd = size;
        var field = new Fields(bytes, size, bytes.length);
        for (int previous = 0, index = 0; field.next(); previous = field.number()) {
            index = field.number() == previous ? index + 1 : 0;
            long gone = switch (field.number()) {
                case LabelRecord.MARKS_FIELD_NUMBER -> marks;
                case LabelRecord.MARK_EXPIRES_FIELD_NUMBER -> expiries;
                case LabelRecord.MARK_HOLDERS_FIELD_NUMBER -> holders;
                case LabelRecord.MARK_VERSIONS_FIELD_NUMBER -> versions;
                default -> 0;
            };
            if ((gone >>> index & 1) == 0) {
                System.arraycopy(bytes, field.fieldStart(), rest, size, field.end() - field.fieldStart());
                size += field.end() - field.fieldStart();
                marksEnd = field.number() == LabelRecord.MARKS_FIELD_NUMBER ? size : marksEnd;
            }
        }
        CHAR.set(rest, MARKS_END, (char) marksEnd);
        CHAR.set(rest, COUNT, (char) (count() - Long.bitCount(marks)));
        return new LabelSet(Arrays.copyOf(rest, size));
    }

    private int head(int field) {
        return (char) CHAR.get(bytes, field);
    }

    private long least(int number, long ifAbsent) {
        long least = ifAbsent;
        for (var field = new Fields(bytes, head(MARKS_END), bytes.length); field.next(); ) {
            if (field.number() == number) {
                least = least == ifAbsent ? field.value() : Math.min(least, field.value());
            }
        }
        return least;
    }

    private static LabelSet withHead(byte[] bytes) {
        Malformed.unless(bytes.length <= Character.MAX_VALUE, "a set of labels is too long");
        int tagsEnd = HEAD;
        int marksEnd = HEAD;
        int count = 0;
        try {
            int previous = LabelRecord.TAGS_FIELD_NUMBER;
            for (var field = new Fields(bytes, HEAD, bytes.length); field.next(); previous = field.number()) {
                Malformed.unless(field.number() >= previous, "a set of labels is not in order");
                if (field.number() <= LabelRecord.MARKS_FIELD_NUMBER) {
                    Malformed.unless(
                            field.type() == WireFormat.WIRETYPE_LENGTH_DELIMITED
                                    && Utf8.isValid(bytes, field.start(), field.end()),
                            "a label is no text");
                    count++;
                    marksEnd = field.end();
                    tagsEnd = field.number() == LabelRecord.TAGS_FIELD_NUMBER ? marksEnd : tagsEnd;
                }
            }
        } catch (Cursor.Broken e) {
            throw new Malformed("a set of labels cannot be read", e);
        }
        CHAR.set(bytes, TAGS_END, (char) tagsEnd);
        CHAR.set(bytes, MARKS_END, (char) marksEnd);
        CHAR.set(bytes, COUNT, (char) count);
        return new LabelSet(bytes);
    }
}

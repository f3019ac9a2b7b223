package io.starling.index.labels;

import com.google.protobuf.ByteString;
import io.starling.api.Fields;
import io.starling.index.store.ByteStrings;
import io.starling.index.store.Prefetch;
import io.starling.model.IndexBytes;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Keeps each tag once, and each combination of tags and marks once. Both are known by small numbers. A mark counts as the
 * tag with the same text.
 */
public final class LabelTable {
    /** In place of a set: there is no such object. */
    public static final int ABSENT = -1;

    /** More sets do not stay in the cache from one settle to the next. */
    private static final int FEW = 64;

    private static final int LONG_BYTES = 256;

    private static final int[] NO_TAGS = {};

    private final ByteStrings tags = new ByteStrings();

    /** Each is the fields of a {@code Member} that hold its tags and marks. */
    private final ByteStrings sets = new ByteStrings();

    private int[][] tagsBySet = {};
    private int[] generations = {};
    private long labels;
    private final Int2IntAVLTreeMap setsByLength = new Int2IntAVLTreeMap();

    private final Fields fields = new Fields();
    private final IntArrayList parsed = new IntArrayList();
    private final IntArrayList toFetch = new IntArrayList();
    private byte[] text = {};

    /** Adds a user to the set that is encoded as the fields of a {@code Member}, and returns its number. */
    public int acquire(ByteString encoded) {
        if (text.length < encoded.size()) {
            text = new byte[encoded.size()];
        }
        encoded.copyTo(text, 0);
        int set = sets.acquire(text, 0, encoded.size());
        if (sets.users(set) == 1) {
            parse(set);
        }
        return set;
    }

    public void release(int set) {
        if (sets.users(set) == 1) {
            for (int tag : tagsBySet[set]) {
                tags.release(tag);
            }
            labels -= tagsBySet[set].length;
            if (setsByLength.addTo(sets.get(set).length, -1) == 1) {
                setsByLength.remove(sets.get(set).length);
            }
            tagsBySet[set] = NO_TAGS;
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

    /** One that is both a tag and a mark is there twice. {@link #ABSENT} has none. The caller must not change them. */
    public int[] tags(int set) {
        return set == ABSENT ? NO_TAGS : tagsBySet[set];
    }

    public boolean has(int set, int tag) {
        int found = 0;
        for (int each : tags(set)) {
            found |= (each ^ tag) - 1;
        }
        return found < 0;
    }

    /** Returns the set as the fields of a {@code Member}. The caller must not change them. */
    public byte[] encoding(int set) {
        return sets.get(set);
    }

    /** Counts the sets that have had this number. */
    public int generation(int set) {
        return generations[set];
    }

    /** Whether any encoding is longer than a few hundred bytes. */
    public boolean areLong() {
        return longestBytes() > LONG_BYTES;
    }

    /** The length of the longest encoding in use. */
    public int longestBytes() {
        return setsByLength.isEmpty() ? 0 : setsByLength.lastIntKey();
    }

    /** Whether the sets are so many that it pays to fetch those of a batch together. */
    public boolean areMany() {
        return sets.size() > FEW;
    }

    /** Notes a set for the next {@link #fetchTags} or {@link #fetchEncodings}. */
    public void fetchLater(int set) {
        toFetch.add(Math.max(0, set));
    }

    public void fetchTags() {
        long sum = 0;
        for (int i = 0; i < toFetch.size(); i++) {
            sum += tagsBySet[toFetch.getInt(i)] == NO_TAGS ? 1 : 0;
        }
        for (int i = 0; i < toFetch.size(); i++) {
            int[] each = tagsBySet[toFetch.getInt(i)];
            sum += each.length == 0 ? 0 : each[each.length - 1];
        }
        Prefetch.keep(sum);
        toFetch.clear();
    }

    public void fetchEncodings() {
        sets.fetch(toFetch.elements(), toFetch.size());
        toFetch.clear();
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
        return IndexBytes.ofLabels(tags.bytes(), tags.size()) + IndexBytes.ofSets(sets.size(), sets.bytes(), labels);
    }

    private void parse(int set) {
        byte[] encoded = sets.get(set);
        parsed.clear();
        for (fields.open(encoded, 0, encoded.length); fields.next(); ) {
            parsed.add(tags.acquire(encoded, fields.start(), fields.end() - fields.start()));
        }
        if (set == tagsBySet.length) {
            tagsBySet = Arrays.copyOf(tagsBySet, set + set / 2 + 4);
            generations = Arrays.copyOf(generations, tagsBySet.length);
        }
        generations[set]++;
        tagsBySet[set] = parsed.toIntArray();
        labels += parsed.size();
        setsByLength.addTo(encoded.length, 1);
    }
}

package io.starling.index.labels;

import com.google.protobuf.ByteString;
import io.starling.api.Fields;
import io.starling.api.rows.FieldSet;
import io.starling.api.v1.Range;
import io.starling.index.store.ByteStrings;
import io.starling.index.store.Hashes;
import io.starling.index.store.Packed;
import io.starling.model.IndexBytes;
import io.starling.model.Ranges;
import io.starling.model.SpacePrefix;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Keeps each tag once, and each combination of tags and marks once. Both are known by small numbers. A mark counts as the
 * tag with the same text.
 *
 * <p>An object's <i>labels</i> are the number of such a set or, if it has fields, of its entry in the {@link FieldRecords}. A list
 * of field names is kept like a set, and each name like a tag.
 */
public final class LabelTable {
    /** In place of a set: there is no such object. */
    public static final int ABSENT = -1;

    /** More sets do not stay in the cache from one settle to the next. */
    private static final int FEW = 64;

    private static final int LONG_BYTES = 256;

    private final ByteStrings tags = new ByteStrings();

    /** Each is the fields of a {@code Member} that hold its tags and marks, with their numbers as its notes. */
    private final ByteStrings sets = new ByteStrings();

    public final FieldRecords records = new FieldRecords();
    public final RangeTable ranges = new RangeTable(tags);

    /** By field: the complement of the list of names that last came with it, and its place there. */
    private long[] places = {};

    private int[] generations = {};
    private long labels;

    /** How many sets are of other spaces than {@code default}. */
    private int prefixedSets;

    private final Int2IntAVLTreeMap setsByLength = new Int2IntAVLTreeMap();

    private final Fields fields = new Fields();
    private final IntArrayList parsed = new IntArrayList();

    /**
     * Adds a user to the set that is encoded as the fields of a {@code Member}, and returns its number.
     *
     * @param hash that of the encoding, from {@link Hashes}
     */
    public int acquire(int hash, byte[] encoded, int from, int length) {
        int set = sets.find(hash, encoded, from, length);
        if (set != ByteStrings.NONE) {
            sets.retain(set);
            return set;
        }
        parse(encoded, from, from + length);
        set = sets.add(hash, encoded, from, length, parsed.elements(), parsed.size());
        if (set == generations.length) {
            generations = Arrays.copyOf(generations, set + set / 2 + 4);
        }
        generations[set]++;
        labels += parsed.size();
        prefixedSets += SpacePrefix.isInLabels(encoded, from, from + length) ? 1 : 0;
        setsByLength.addTo(encodedBytes(set), 1);
        return set;
    }

    /** The set of tags and marks in an object's labels, which may be {@link #ABSENT}. */
    public int setOf(int labelsOfObject) {
        return FieldRecords.isRecord(labelsOfObject) ? records.set(labelsOfObject) : labelsOfObject;
    }

    /** The same for the list of field names. */
    public int namesOf(int labelsOfObject) {
        return FieldRecords.isRecord(labelsOfObject) ? records.names(labelsOfObject) : ABSENT;
    }

    /** Returns NaN if the object has no field whose name is this tag. */
    public double value(int labelsOfObject, int field) {
        if (!FieldRecords.isRecord(labelsOfObject)) {
            return Double.NaN;
        }
        double value = records.valueAt(labelsOfObject, field < places.length ? places[field] : 0);
        return Double.isNaN(value) ? searchValue(labelsOfObject, field) : value;
    }

    private double searchValue(int record, int field) {
        int index = sets.indexOfNote(records.names(record), field);
        return index < 0 ? Double.NaN : records.value(record, index);
    }

    /** They are valid until a set is released. */
    public void readFields(int labelsOfObject, FieldSet into) {
        int names = namesOf(labelsOfObject);
        into.clear();
        if (names != ABSENT) {
            into.setNames(
                    sets.page(names), sets.start(names), sets.end(names) - sets.start(names), sets.noteCount(names));
            for (int index = 0; index < into.count(); index++) {
                into.setCell(index, FieldSet.cellOf(records.value(labelsOfObject, index)));
            }
        }
    }

    /** Adds a user to the list of their names, and returns its number. */
    public int acquireNames(FieldSet fields) {
        int hash = Hashes.of(fields.names(), fields.namesAt(), fields.namesLength());
        int names = acquire(hash, fields.names(), fields.namesAt(), fields.namesLength());
        for (int index = 0; index < tagCount(names); index++) {
            int field = tag(names, index);
            places = field < places.length ? places : Arrays.copyOf(places, field + field / 2 + 1);
            places[field] = Packed.of(~names, index);
        }
        return names;
    }

    public boolean areNamesOf(int names, FieldSet fields) {
        return fields.hasNames(sets.page(names), sets.start(names), sets.end(names));
    }

    /** The most that an object's tags, marks and fields take in a member. */
    public int memberBytes(int labelsOfObject) {
        int names = namesOf(labelsOfObject);
        return encodedBytes(setOf(labelsOfObject))
                + (names == ABSENT ? 0 : FieldSet.encodedBytes(encodedBytes(names), tagCount(names)));
    }

    /** What a record takes, or one user's share of a set, as if no other set had its tags. */
    public int bytesPerUser(int setOrRecord) {
        if (FieldRecords.isRecord(setOrRecord)) {
            return Long.BYTES * (1 + records.count(setOrRecord));
        }
        int length = encodedBytes(setOrRecord);
        int count = tagCount(setOrRecord);
        return (int) (IndexBytes.ofSets(1, length, count) + IndexBytes.ofLabels(length, count))
                / sets.users(setOrRecord);
    }

    public void retain(int set) {
        sets.retain(set);
    }

    public void release(int set) {
        if (sets.users(set) == 1) {
            for (int i = 0; i < tagCount(set); i++) {
                if (tag(set, i) < places.length) {
                    places[tag(set, i)] = 0;
                }
                tags.release(tag(set, i));
            }
            labels -= tagCount(set);
            if (setsByLength.addTo(encodedBytes(set), -1) == 1) {
                setsByLength.remove(encodedBytes(set));
            }
            prefixedSets -= hasSpaceTag(set) ? 1 : 0;
        }
        sets.release(set);
    }

    /** Keeps a tag's number valid until it is released, whether or not an object has it. */
    public int acquireTag(ByteString name) {
        return tags.acquire(name.toByteArray(), 0, name.size());
    }

    public int hashOfTag(int tag) {
        return tags.hash(tag);
    }

    /** Returns the condition, with a user. */
    public int acquireRange(Range range) {
        int field = acquireTag(range.getFieldBytes());
        int condition = ranges.acquire(field, Ranges.min(range), Ranges.max(range));
        tags.release(field);
        return condition;
    }

    /** Adds a user to a {@link Condition}'s tag or range. */
    public void retainCondition(int condition) {
        if (Condition.isRange(condition)) {
            ranges.retain(condition);
        } else {
            tags.retain(Condition.tag(condition));
        }
    }

    public void releaseCondition(int condition) {
        if (Condition.isRange(condition)) {
            ranges.release(condition);
        } else {
            tags.release(Condition.tag(condition));
        }
    }

    /** One that is both a tag and a mark is there twice. {@link #ABSENT} has none. */
    public int tagCount(int set) {
        return set == ABSENT ? 0 : sets.noteCount(set);
    }

    public int tag(int set, int index) {
        return sets.note(set, index);
    }

    /** How many first tags the two sets have in common. */
    public int sharedTags(int one, int other) {
        return one == ABSENT || other == ABSENT ? 0 : sets.sharedNotes(one, other);
    }

    public boolean has(int labelsOfObject, int tag) {
        return labelsOfObject != ABSENT && sets.hasNote(setOf(labelsOfObject), tag);
    }

    /** Whether its first tag is the hidden one of a space. The sets of {@code default} have none. */
    public boolean hasSpaceTag(int labelsOfObject) {
        int set = prefixedSets > 0 ? setOf(labelsOfObject) : ABSENT;
        return set != ABSENT && SpacePrefix.isInLabels(sets.page(set), sets.start(set), sets.end(set));
    }

    public int encodedBytes(int set) {
        return sets.end(set) - sets.start(set) - (hasSpaceTag(set) ? SpacePrefix.LABEL_BYTES : 0);
    }

    /** Writes the set as the fields of a {@code Member}, and returns where they end. */
    public int encode(int set, byte[] target, int at) {
        int length = encodedBytes(set);
        System.arraycopy(sets.page(set), sets.end(set) - length, target, at, length);
        return at + length;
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

    /** Whether the sets or records are so many that it pays to fetch those of a batch together. */
    public boolean areMany() {
        return sets.size() + records.size() > FEW;
    }

    /** The same for the sets alone, which is what counts for objects that have just changed. */
    public boolean areManySets() {
        return sets.size() > FEW;
    }

    /** Prepares for {@link #acquire} with these hashes, which it spoils. The encodings lie one after another. */
    public void fetchForAcquiring(int[] hashes, int count, byte[] encodings, int[] ends) {
        sets.fetchByHash(hashes, count);
        parsed.clear();
        for (int i = 0; i < count; i++) {
            for (fields.open(encodings, ends[i], ends[i + 1]); hashes[i] == 0 && fields.next(); ) {
                parsed.add(Hashes.of(encodings, fields.start(), fields.end() - fields.start()));
            }
        }
        tags.fetchByHash(parsed.elements(), parsed.size());
    }

    void fetchForRelease(int[] noted, int count) {
        sets.fetch(noted, count);
        parsed.clear();
        int ending = 0;
        for (int i = 0; i < count; i++) {
            int set = noted[i];
            if (sets.users(set) == 1) {
                addTags(set);
                noted[ending++] = sets.hash(set);
            }
        }
        sets.fetchByHash(noted, ending);
        tags.fetch(parsed.elements(), parsed.size());
    }

    void fetch(int[] noted, int count) {
        for (int i = records.size() == 0 ? count : 0; i < count; i++) {
            noted[i] = setOf(noted[i]);
        }
        sets.fetch(noted, areManySets() ? count : 0);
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
                + IndexBytes.ofSets(sets.size(), sets.bytes(), labels)
                + records.bytes();
    }

    private void addTags(int set) {
        for (int i = 0, count = tagCount(set); i < count; i++) {
            parsed.add(tag(set, i));
        }
    }

    private void parse(byte[] encoded, int from, int to) {
        parsed.clear();
        for (fields.open(encoded, from, to); fields.next(); ) {
            parsed.add(tags.acquire(encoded, fields.start(), fields.end() - fields.start()));
        }
    }
}

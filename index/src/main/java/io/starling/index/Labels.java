package io.starling.index;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Member;
import io.starling.model.IndexBytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Keeps each tag, label set and filter once for as long as it is in use, and lists the objects of each set. */
final class Labels {
    /** In place of a set's number: there is no such object. */
    static final int ABSENT = -1;

    private static final int VERDICTS = 64;

    private static final LabelSet FREE = new LabelSet(ABSENT, new byte[0], new Tag[0]);

    private final Map<String, Tag> tags = new HashMap<>();
    private final Map<ByteString, LabelSet> setsByBytes = new HashMap<>();
    private final Map<List<List<String>>, LabelFilter> filters = new HashMap<>();
    private final IntArrayList freeFilterNumbers = new IntArrayList();

    /** Recent results of filters: the filter's number, the set's number and then the verdict, in one word. */
    private final long[] verdicts = new long[VERDICTS];

    private LabelSet[] sets = {};
    private final IntArrayList freeNumbers = new IntArrayList();
    private final List<LabelSet> doomed = new ArrayList<>();

    /** For each slot, the one before and the one after it in its set's list. */
    private final LongPages neighbours = new LongPages();

    private long bytes;

    /** About what the tags and sets take. */
    long bytes() {
        return bytes;
    }

    LabelSet set(int number) {
        return sets[number];
    }

    boolean matches(int number, LabelFilter filter) {
        return verdict(number, filter) != 0;
    }

    /** Returns 1 if the set matches, or else 0. */
    int verdict(int number, LabelFilter filter) {
        long key = Packed.of(filter.number, number << 1);
        int at = (13 * filter.number + number) & (VERDICTS - 1);
        long verdict = verdicts[at] ^ key;
        if (verdict >>> 1 != 0) {
            verdict = filter.accepts(sets[number]) ? 1 : 0;
            verdicts[at] = key | verdict;
        }
        return (int) verdict;
    }

    /** Returns the number of a set that stays valid until the next {@link #sweep}, or while it has objects. */
    int intern(ByteString encoded) {
        LabelSet set = setsByBytes.get(encoded);
        return set != null ? set.number : create(encoded.toByteArray());
    }

    void join(int number, int slot) {
        LabelSet set = sets[number];
        neighbours.ensure(slot + 1);
        neighbours.set(slot, Packed.of(SlotsByKey.NONE, set.firstSlot));
        if (set.firstSlot != SlotsByKey.NONE) {
            neighbours.set(set.firstSlot, Packed.of(slot, next(set.firstSlot)));
        }
        set.firstSlot = slot;
        set.objects++;
        for (Tag tag : set.tags) {
            tag.objects++;
        }
    }

    void leave(int number, int slot) {
        LabelSet set = sets[number];
        int before = Packed.high(neighbours.get(slot));
        int after = next(slot);
        if (before == SlotsByKey.NONE) {
            set.firstSlot = after;
        } else {
            neighbours.set(before, Packed.of(Packed.high(neighbours.get(before)), after));
        }
        if (after != SlotsByKey.NONE) {
            neighbours.set(after, Packed.of(before, next(after)));
        }
        set.objects--;
        for (Tag tag : set.tags) {
            tag.objects--;
        }
        if (set.firstSlot == SlotsByKey.NONE && !set.doomed) {
            set.doomed = true;
            doomed.add(set);
        }
    }

    /** Returns the next object with the same set, or {@link SlotsByKey#NONE}. */
    int next(int slot) {
        return Packed.low(neighbours.get(slot));
    }

    /** Returns how many sets {@link #findMatching} would read. */
    int setsUnder(Tag[] anchors) {
        int count = anchors.length == 0 ? numbers() : 0;
        for (Tag tag : anchors) {
            count += tag.sets.size();
        }
        return count;
    }

    /** Replaces the list's contents with the numbers of the sets that match, and returns how many objects they have. */
    int findMatching(LabelFilter filter, Tag[] anchors, IntArrayList found) {
        found.clear();
        int objects = 0;
        for (int number = 0; anchors.length == 0 && number < numbers(); number++) {
            objects += addIfMatching(sets[number], filter, found);
        }
        for (int i = 0; i < anchors.length; i++) {
            for (int j = 0; j < anchors[i].sets.size(); j++) {
                LabelSet set = anchors[i].sets.get(j);
                objects += set.firstOf(anchors) == i ? addIfMatching(set, filter, found) : 0;
            }
        }
        return objects;
    }

    private static int addIfMatching(LabelSet set, LabelFilter filter, IntArrayList found) {
        if (set.objects == 0 || !filter.accepts(set)) {
            return 0;
        }
        found.add(set.number);
        return set.objects;
    }

    /** Every set's number is below this. */
    private int numbers() {
        return setsByBytes.size() + freeNumbers.size();
    }

    /** Frees the sets that have lost their last object. */
    void sweep() {
        for (int i = 0; i < doomed.size(); i++) {
            LabelSet set = doomed.get(i);
            set.doomed = false;
            if (set.firstSlot == SlotsByKey.NONE) {
                free(set);
            }
        }
        doomed.clear();
    }

    LabelFilter acquire(Filter source) {
        LabelFilter filter = filters.get(keyOf(source));
        if (filter == null) {
            filter = new LabelFilter(
                    freeFilterNumbers.isEmpty() ? filters.size() + 1 : freeFilterNumbers.popInt(),
                    source,
                    acquire(source.getAllList()),
                    acquire(source.getAnyList()),
                    acquire(source.getNoneList()));
            filters.put(keyOf(source), filter);
        }
        filter.users++;
        return filter;
    }

    void release(LabelFilter filter) {
        if (--filter.users == 0) {
            filters.remove(keyOf(filter.source));
            freeFilterNumbers.add(filter.number);
            Arrays.fill(verdicts, 0);
            release(filter.all);
            release(filter.any);
            release(filter.none);
        }
    }

    /** A message's own hash code loads protobuf's descriptors, which stalls a new host's first query for about 80 ms. */
    private static List<List<String>> keyOf(Filter filter) {
        return List.of(filter.getAllList(), filter.getAnyList(), filter.getNoneList());
    }

    /** The tags, sets and filters in use. */
    int size() {
        return tags.size() + setsByBytes.size() + filters.size();
    }

    private int create(byte[] encoded) {
        Member member;
        try {
            member = Member.parseFrom(encoded);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("An object's labels are not an encoded Member", e);
        }
        List<String> names = new ArrayList<>(member.getTagsList());
        names.addAll(member.getMarksList());
        int number = freeNumbers.isEmpty() ? setsByBytes.size() : freeNumbers.popInt();
        LabelSet set = new LabelSet(number, encoded, acquire(names));
        for (int i = 0; i < set.tags.length; i++) {
            set.positions[i] = set.tags[i].sets.size();
            set.tags[i].sets.add(set);
        }
        if (number == sets.length) {
            sets = Arrays.copyOf(sets, 2 * number + 2);
        }
        sets[number] = set;
        bytes += IndexBytes.ofSet(encoded.length, set.tags.length);
        setsByBytes.put(UnsafeByteOperations.unsafeWrap(encoded), set);
        return number;
    }

    private void free(LabelSet set) {
        for (int i = 0; i < set.tags.length; i++) {
            Tag tag = set.tags[i];
            LabelSet last = tag.sets.remove(tag.sets.size() - 1);
            if (last != set) {
                tag.sets.set(set.positions[i], last);
                last.positions[last.indexOf(tag)] = set.positions[i];
            }
        }
        release(set.tags);
        setsByBytes.remove(UnsafeByteOperations.unsafeWrap(set.encoded));
        Arrays.fill(verdicts, 0);
        sets[set.number] = FREE;
        bytes -= IndexBytes.ofSet(set.encoded.length, set.tags.length);
        freeNumbers.add(set.number);
    }

    private Tag[] acquire(List<String> names) {
        Set<String> distinct = new LinkedHashSet<>(names);
        Tag[] acquired = new Tag[distinct.size()];
        int count = 0;
        for (String name : distinct) {
            Tag tag = tags.computeIfAbsent(name, Tag::new);
            if (tag.users++ == 0) {
                bytes += IndexBytes.ofLabels(name.length(), 1);
            }
            acquired[count++] = tag;
        }
        return acquired;
    }

    private void release(Tag[] released) {
        for (Tag tag : released) {
            if (--tag.users == 0) {
                tags.remove(tag.name);
                bytes -= IndexBytes.ofLabels(tag.name.length(), 1);
            }
        }
    }
}

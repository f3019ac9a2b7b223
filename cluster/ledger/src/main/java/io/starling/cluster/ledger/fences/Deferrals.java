package io.starling.cluster.ledger.fences;

import com.google.protobuf.ByteString;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.wire.DeferredChange;
import io.starling.cluster.wire.FencePage;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** The changes of a table's objects that have applied, but have yet to be judged. None of them has moved its object. */
final class Deferrals {
    private static final int CHANGE_WEIGHT = 200;
    private static final int PAGE_BYTES = 256 << 10;

    /**
     * @param before what the object was until then
     * @param leaptFrom how many editions it had met if the table has skipped some, so that it must meet all fences anew
     */
    record Change(Judge.Moment moment, Traits before, OptionalLong leaptFrom) {
        boolean leapt() {
            return leaptFrom.isPresent();
        }
    }

    /** A whole fleet may have the same long labels. */
    private static final class Shared {
        final ByteString labels;
        int users;

        Shared(ByteString labels) {
            this.labels = ByteString.copyFrom(labels.asReadOnlyByteBuffer());
        }
    }

    private final Int2ObjectAVLTreeMap<List<Change>> bySlot = new Int2ObjectAVLTreeMap<>();
    private final Map<ByteString, Shared> labels = new HashMap<>();
    private long weight;
    private int leaps;

    boolean hasLeaps() {
        return leaps > 0;
    }

    boolean isEmpty() {
        return weight == 0;
    }

    /** About the bytes that they take. It is part of the format. */
    long weight() {
        return weight;
    }

    boolean has(int slot) {
        return !isEmpty() && bySlot.containsKey(slot);
    }

    /** Oldest first. */
    List<Change> of(int slot) {
        return bySlot.getOrDefault(slot, List.of());
    }

    IntStream slots() {
        return bySlot.keySet().intStream();
    }

    void add(int slot, Judge.Moment moment, Traits before, OptionalLong leaptFrom) {
        Shared shared = labels.get(before.labels());
        if (shared == null) {
            shared = new Shared(before.labels());
            labels.put(shared.labels, shared);
        }
        weight += weightOf(before, shared.users++ == 0);
        leaps += leaptFrom.isPresent() ? 1 : 0;
        bySlot.computeIfAbsent(slot, absent -> new ArrayList<>(1))
                .add(new Change(moment, new Traits(shared.labels, before.fields()), leaptFrom));
    }

    void removeOldest(int slot) {
        Change oldest = bySlot.get(slot).remove(0);
        Traits before = oldest.before;
        leaps -= oldest.leapt() ? 1 : 0;
        if (of(slot).isEmpty()) {
            bySlot.remove(slot);
        }
        boolean alone = --Objects.requireNonNull(labels.get(before.labels())).users == 0;
        if (alone) {
            labels.remove(before.labels());
        }
        weight -= weightOf(before, alone);
    }

    private static long weightOf(Traits traits, boolean ownsLabels) {
        return (long) CHANGE_WEIGHT
                + traits.fields().size()
                + (ownsLabels ? traits.labels().size() : 0);
    }

    List<FencePage> save() {
        List<FencePage.Builder> pages = new ArrayList<>();
        Map<ByteString, Integer> numbers = new HashMap<>();
        long room = 0;
        for (int slot : bySlot.keySet()) {
            for (Change change : of(slot)) {
                if (room <= 0) {
                    pages.add(FencePage.newBuilder());
                    room = PAGE_BYTES;
                }
                FencePage.Builder page = pages.get(pages.size() - 1);
                Integer known = numbers.putIfAbsent(change.before.labels(), numbers.size());
                if (known == null) {
                    page.addLabels(change.before.labels());
                }
                page.addDeferred(DeferredChange.newBuilder()
                        .setSlot(slot)
                        .setSeen(change.moment.seen())
                        .setSnapshot(change.moment.snapshot())
                        .setServed(change.moment.served())
                        .setDownMicros(change.moment.downMicros())
                        .setLabels(known == null ? numbers.size() - 1 : known)
                        .setFields(change.before.fields())
                        .setLeaptFrom(change.leaptFrom.orElse(0))
                        .setLeapt(change.leapt()));
                room -= weightOf(change.before, known == null);
            }
        }
        return pages.stream().map(FencePage.Builder::build).toList();
    }

    void load(List<FencePage> pages, int slots) {
        List<ByteString> all =
                pages.stream().flatMap(page -> page.getLabelsList().stream()).toList();
        for (FencePage page : pages) {
            for (DeferredChange change : page.getDeferredList()) {
                Malformed.unless(
                        Integer.compareUnsigned(change.getSlot(), slots) < 0
                                && Integer.compareUnsigned(change.getLabels(), all.size()) < 0,
                        "a deferred change is out of range");
                add(
                        change.getSlot(),
                        new Judge.Moment(
                                change.getSeen(), change.getSnapshot(), change.getServed(), change.getDownMicros()),
                        new Traits(all.get(change.getLabels()), change.getFields()),
                        change.getLeapt() ? OptionalLong.of(change.getLeaptFrom()) : OptionalLong.empty());
            }
        }
    }
}

package io.starling.cluster.queries.plans;

import static io.starling.cluster.queries.plans.PartTable.NONE;

import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.starling.api.ChangeReader;
import io.starling.cluster.parts.PartialEntries;
import io.starling.cluster.queries.hosts.RegionMap;
import io.starling.cluster.queries.hosts.Twins;
import io.starling.index.TagWatches;
import io.starling.model.geo.Box;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The scout for queries that each want other tags. Every region tells it {@linkplain TagWatches which tags it has}. It
 * takes that in as it comes, without waiting for the other hosts, since a part that comes early does no harm.
 */
final class TagScout extends Scout {
    private final Map<Box, TagSketch> sketches = new LinkedHashMap<>();
    /** Each match of a ward has one of these tags. */
    private final Map<Plan, int[]> tagsByWard = new HashMap<>();

    private final SetMultimap<Integer, Plan> wardsByTag =
            MultimapBuilder.hashKeys().linkedHashSetValues(1).build();

    /** The first is the one for which {@link #unchecked} holds the wards, while {@link #checking}. */
    private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();

    private final ArrayDeque<Plan> unchecked = new ArrayDeque<>();
    private final ChangeReader change = new ChangeReader();
    private boolean checking;
    private long sketchBytes;

    private record Arrival(int tag, Box box) {}

    /** Tags of which a query needs one, and the boxes that may have any. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Trail(int[] tags, List<Box> boxes) {}

    TagScout(Audience audience, int number, Plan first, Placer placer) {
        super(audience, number, Search.ofAnyMatch(ByteString.EMPTY), first, placer);
    }

    void onEntry(int part, long snapshot, PartialEntries.Reader entry) {
        Box box = table.route(part).box;
        TagSketch sketch = entry.isReset() ? null : sketches.get(box);
        if (sketch == null) {
            sketch = replaceSketch(box, snapshot, entry.count());
        }
        change.open(entry.bytes(), entry.changeOffset(), entry.changeOffset() + entry.changeLength(), snapshot);
        while (change.next()) {
            if (change.step() == ChangeReader.Step.LEFT) {
                sketch.add(change.key());
                if (wardsByTag.containsKey(change.key())) {
                    arrivals.add(new Arrival(change.key(), box));
                }
            }
        }
        if (!table.hasBegun(part)) {
            table.begin(part, snapshot);
        }
        table.apply(part, entry);
    }

    @Override
    long keptBytes() {
        return sketchBytes;
    }

    @Override
    int boxesFor(Plan plan, int enough) {
        return plan.search.neededTags.length == 0
                ? enough
                : trailOf(plan, enough).boxes.size();
    }

    @Override
    boolean expectsMatchesIn(Box box, Plan plan) {
        TagSketch sketch = sketches.get(box);
        for (int[] tags : plan.search.neededTags) {
            if (sketch != null && !sketch.mayHaveAny(tags)) {
                return false;
            }
        }
        return true;
    }

    @Override
    @Nullable
    List<Twins> adopt(Plan plan, RegionMap map, int tooMany) {
        Trail trail = trailOf(plan, tooMany);
        if (trail.tags.length == 0 || trail.boxes.size() == tooMany) {
            return null;
        }
        dismiss(plan);
        tagsByWard.put(plan, trail.tags);
        for (int tag : trail.tags) {
            wardsByTag.put(tag, plan);
        }
        return inTermsOf(map, trail.boxes);
    }

    @Override
    void dismiss(Plan ward) {
        int[] tags = tagsByWard.remove(ward);
        for (int i = 0; tags != null && i < tags.length; i++) {
            wardsByTag.remove(tags[i], ward);
        }
    }

    @Override
    boolean hasWards() {
        return !tagsByWard.isEmpty();
    }

    @Override
    boolean hasArrivals() {
        return !arrivals.isEmpty();
    }

    @Override
    @Nullable
    Plan nextToCheck() {
        while (unchecked.isEmpty() && !arrivals.isEmpty()) {
            if (checking) {
                arrivals.remove();
            } else {
                unchecked.addAll(wardsByTag.get(arrivals.element().tag));
            }
            checking = !checking;
        }
        return unchecked.poll();
    }

    @Override
    boolean missesAnArrival(Plan ward) {
        Box box = arrivals.element().box;
        for (int part = ward.firstPart; part != NONE; part = table.next(part)) {
            Box own = table.route(part).box;
            if (own.joinedWith(box).equals(own)) {
                return false;
            }
        }
        return ward.boxesCleared().test(box);
    }

    @Override
    void onSurvey(long snapshot) {
        Set<Box> boxes = new HashSet<>();
        for (int part = firstPart; part != NONE; part = table.next(part)) {
            boxes.add(table.route(part).box);
        }
        if (sketches.keySet().retainAll(boxes)) {
            forgetBefore(snapshot);
            sketchBytes = sketches.values().stream().mapToLong(TagSketch::bytes).sum();
            charge();
        }
    }

    /** One that gets less room than it needs only lets more tags pass. */
    private TagSketch replaceSketch(Box box, long snapshot, int tags) {
        TagSketch old = sketches.get(box);
        if (old != null) {
            // A twin that is behind has yet to name the tags that came after its snapshot.
            forgetBefore(snapshot < vouched.newest() ? vouched.newest() + 1 : snapshot);
            sketchBytes -= old.bytes();
            charge();
        }
        long bytes = TagSketch.BYTES_PER_TAG * (tags * 3L / 2 + TagWatches.SPARE_TAGS);
        while (bytes > 0 && !audience.room().fits(bytes)) {
            bytes /= 2;
        }
        TagSketch sketch = tags == TagWatches.ANY ? TagSketch.ofEverything() : new TagSketch(bytes);
        if (tags == TagWatches.ANY) {
            wardsByTag.keySet().forEach(tag -> arrivals.add(new Arrival(tag, box)));
        }
        sketches.put(box, sketch);
        sketchBytes += sketch.bytes();
        charge();
        return sketch;
    }

    /** That of the rarest tags that the plan needs. It has no more boxes than are enough. */
    private Trail trailOf(Plan plan, int enough) {
        var best = new Trail(new int[0], List.of());
        for (int[] tags : plan.search.neededTags) {
            List<Box> boxes = boxesWith(tags, best.tags.length == 0 ? enough : best.boxes.size());
            if (best.tags.length == 0 || boxes.size() < best.boxes.size()) {
                best = new Trail(tags, boxes);
            }
        }
        return best;
    }

    private List<Box> boxesWith(int[] tags, int enough) {
        List<Box> boxes = new ArrayList<>();
        for (Map.Entry<Box, TagSketch> each : sketches.entrySet()) {
            if (boxes.size() == enough) {
                break;
            } else if (each.getValue().mayHaveAny(tags)) {
                boxes.add(each.getKey());
            }
        }
        return boxes;
    }
}

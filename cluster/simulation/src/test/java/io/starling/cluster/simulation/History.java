package io.starling.cluster.simulation;

import io.starling.api.v1.Write;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Earshot.Knowledge;
import io.starling.cluster.simulation.Violation.Promise;
import io.starling.model.SpaceRules;
import io.starling.verify.fresh.DueWrites;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What the clients saw. Answers are judged at the end of the run, when retries have given every write an outcome and a
 * snapshot. Times are the world's true ones.
 */
final class History {
    static final long FRESH_NANOS = DueWrites.FRESH_MICROS * 1000;

    /** A claim that a snapshot covers every write that had reached a gateway by some time. */
    private record Coverage(String what, long snapshot, long arrivedByNanos) {}

    private record Fresh(String what, long snapshot, long atMicros, Knowledge knowledge) {}

    /** @param needed what it takes to know of it */
    record Try(DueWrites.Try times, Knowledge needed) {
        boolean isKnownWith(Knowledge knowledge) {
            return knowledge.throughNanos() >= needed.throughNanos() && (knowledge.ofLibrary() || !needed.ofLibrary());
        }
    }

    private record Tried(Write write, long earliestSnapshot, List<Try> tries) {}

    final StepTimes steps = new StepTimes();

    /** Where its clients are. */
    final String space;

    /** Takes a node, or {@link Cluster#CLIENTS}. */
    Function<String, Knowledge> knowledgeAt = place -> Knowledge.ALL;

    private final World world;
    private final Map<String, List<Timeline.Event>> events = new LinkedHashMap<>();
    private final Map<String, List<Timeline.Doubt>> doubts = new HashMap<>();
    private final List<Consumer<Oracle>> answers = new ArrayList<>();
    private final List<Coverage> claims = new ArrayList<>();
    private final List<Coverage> arrivals = new ArrayList<>();
    private final List<Fresh> fresh = new ArrayList<>();
    private final List<Tried> tried = new ArrayList<>();
    private long newestSnapshot;

    History(World world, List<String> ids) {
        this(world, ids, SpaceRules.DEFAULT);
    }

    History(World world, List<String> ids, String space) {
        this.space = space;
        this.world = world;
        ids.forEach(id -> events.put(id, new ArrayList<>()));
    }

    /** The newest snapshot that any client has heard of. No later query may be answered from an older one. */
    long newestSnapshot() {
        return newestSnapshot;
    }

    void saw(long snapshot) {
        newestSnapshot = Math.max(newestSnapshot, snapshot);
        world.mix(snapshot);
    }

    void requireAtLeast(String what, long snapshot, long least) {
        if (snapshot < least) {
            throw new Violation(
                    Promise.FRESH,
                    "%s went back to %d from %d, at %d ms".formatted(what, snapshot, least, world.nanos() / 1_000_000));
        }
        saw(snapshot);
    }

    /** The attempt that settled the write reached its gateway no later than {@code arrivedByNanos}. */
    void settled(Timeline.Event event, long arrivedByNanos) {
        events.get(event.write().getId()).add(event);
        if (event.applied()) {
            arrivals.add(new Coverage(event.write().getId(), event.snapshot(), arrivedByNanos));
        }
    }

    void doubted(Timeline.Doubt doubt) {
        doubts.computeIfAbsent(doubt.report().getId(), id -> new ArrayList<>()).add(doubt);
    }

    void answered(Consumer<Oracle> check) {
        answers.add(check);
    }

    /** A result was not stale at this time and place. */
    void calledFresh(String what, String place, long snapshot, long atNanos) {
        covers(what, snapshot, atNanos - FRESH_NANOS);
        fresh.add(new Fresh(what, snapshot, atNanos / 1000, knowledgeAt.apply(place)));
    }

    /** Has a live write count for freshness from its first try, whatever came of that. No snapshot so far holds it. */
    Consumer<Try> triesOf(Write write) {
        var each = new Tried(write, newestSnapshot + 1, new ArrayList<>());
        tried.add(each);
        return each.tries::add;
    }

    void covers(String what, long snapshot, long arrivedByNanos) {
        claims.add(new Coverage(what, snapshot, arrivedByNanos));
    }

    /** Returns how many answers were right. */
    int judge() {
        steps.judge();
        Map<String, Timeline> objects = new LinkedHashMap<>();
        events.forEach((id, own) -> objects.put(
                id,
                new Timeline(
                        id, own.stream().map(steps::inSnapshotTime).toList(), doubts.getOrDefault(id, List.of()))));
        var oracle = new Oracle(objects);
        answers.forEach(check -> check.accept(oracle));
        if (objects.values().stream().anyMatch(Timeline::hasSightings)) {
            // An unknown write applies from one snapshot on, so what one answer showed binds all the others.
            objects.replaceAll((id, timeline) -> timeline.settled());
            var settled = new Oracle(objects);
            answers.forEach(check -> check.accept(settled));
        }
        judgeFreshness();
        judgeTries(objects);
        return answers.size();
    }

    private void judgeTries(Map<String, Timeline> objects) {
        Map<Knowledge, DueWrites> due = new HashMap<>();
        BiFunction<Fresh, Knowledge, Optional<String>> lacked =
                (claim, knowledge) -> due.computeIfAbsent(knowledge, unused -> dueWith(knowledge, objects))
                        .lackedBy(claim.snapshot, claim.atMicros, claim.atMicros);
        for (Fresh claim : fresh) {
            lacked.apply(claim, Knowledge.ALL)
                    .flatMap(any -> lacked.apply(claim, claim.knowledge))
                    .ifPresent(write -> {
                        throw new Violation(Promise.TRIED, claim + " lacks " + write.replace('\n', ' '));
                    });
        }
    }

    private DueWrites dueWith(Knowledge knowledge, Map<String, Timeline> objects) {
        var due = new DueWrites();
        for (Tried each : tried) {
            due.add(
                    each.tries.stream()
                            .filter(one -> one.isKnownWith(knowledge))
                            .map(Try::times)
                            .toList(),
                    objects.get(each.write.getId()).lackOf(each.write, each.earliestSnapshot),
                    each::toString);
        }
        return due;
    }

    private void judgeFreshness() {
        arrivals.sort(Comparator.comparingLong(Coverage::arrivedByNanos));
        var latestByArrival = new TreeMap<Long, Coverage>();
        Coverage latest = null;
        for (Coverage arrival : arrivals) {
            latest = latest == null || arrival.snapshot > latest.snapshot ? arrival : latest;
            latestByArrival.put(arrival.arrivedByNanos, latest);
        }
        for (Coverage claim : claims) {
            Map.Entry<Long, Coverage> before = latestByArrival.lowerEntry(claim.arrivedByNanos);
            if (before != null && before.getValue().snapshot > claim.snapshot) {
                throw new Violation(Promise.FRESH, claim + " does not cover the write " + before.getValue());
            }
        }
    }
}

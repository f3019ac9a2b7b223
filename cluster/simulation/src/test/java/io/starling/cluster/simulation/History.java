package io.starling.cluster.simulation;

import io.starling.api.v1.Write;
import io.starling.cluster.env.Level;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Earshot.Knowledge;
import io.starling.cluster.simulation.Freshness.Claim;
import io.starling.cluster.simulation.Oracle.Shown;
import io.starling.cluster.simulation.Violation.Promise;
import io.starling.model.SpaceRules;
import io.starling.verify.fresh.DueWrites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the clients saw. Answers are judged at the end of the run, when retries have given every write an outcome and a
 * snapshot. Times are the world's true ones.
 */
final class History {
    static final long FRESH_NANOS = DueWrites.FRESH_MICROS * 1000;

    /** @param needed what it takes to know of it */
    record Try(DueWrites.Try times, Knowledge needed) {
        boolean isKnownWith(Knowledge knowledge) {
            return knowledge.throughNanos() >= needed.throughNanos() && (knowledge.ofLibrary() || !needed.ofLibrary());
        }
    }

    final StepTimes steps = new StepTimes();

    /** Where its clients are. */
    final String space;

    /** Takes a node, or {@link Cluster#CLIENTS}. */
    Function<String, Knowledge> knowledgeAt = place -> Knowledge.ALL;

    /** The highest that any node has had. */
    IntSupplier level = Level::ofThisRelease;

    private final World world;
    private final Map<String, List<Timeline.Event>> events = new LinkedHashMap<>();
    private final Map<String, List<Timeline.Doubt>> doubts = new HashMap<>();
    private final List<Consumer<Oracle>> answers = new ArrayList<>();
    private final Freshness freshness = new Freshness(steps);
    private long newestAcknowledged;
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

    /** The newest snapshot that a write was acknowledged with. No pong passes that. */
    long newestAcknowledged() {
        return newestAcknowledged;
    }

    void acknowledged(long snapshot) {
        newestAcknowledged = Math.max(newestAcknowledged, snapshot);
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
            freshness.applied(event.write(), event.snapshot(), arrivedByNanos);
        }
    }

    void doubted(Timeline.Doubt doubt) {
        doubts.computeIfAbsent(doubt.report().getId(), id -> new ArrayList<>()).add(doubt);
    }

    void answered(Consumer<Oracle> check) {
        answers.add(check);
    }

    /** These results were not stale at this time and place. None is older than the snapshot. */
    void calledFresh(String what, String place, long snapshot, long atNanos, List<Shown> results) {
        freshness.add(new Claim(what, snapshot, atNanos - FRESH_NANOS, onlyFor(results), knowledgeAt.apply(place)));
    }

    /** A pong, with the results that its stream did not call stale. */
    void ponged(String what, long snapshot, long pingNanos, List<Shown> results) {
        freshness.add(new Claim(what, snapshot, pingNanos, onlyFor(results), null));
    }

    private @Nullable List<Shown> onlyFor(List<Shown> results) {
        return level.getAsInt() >= Level.SEVEN ? results : null;
    }

    /** Has a live write count for freshness from its first try, whatever came of that. No snapshot so far holds it. */
    Consumer<Try> triesOf(Write write) {
        return freshness.triesOf(write, newestSnapshot + 1);
    }

    /** The snapshot is said to hold every write that had reached a gateway by that time. */
    void covers(String what, long snapshot, long arrivedByNanos) {
        freshness.add(new Claim(what, snapshot, arrivedByNanos, null, null));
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
        freshness.judge(objects);
        return answers.size();
    }

    /** Call after {@link #judge}. */
    int resultsPastLateWrites() {
        return freshness.resultsPastLateWrites();
    }
}

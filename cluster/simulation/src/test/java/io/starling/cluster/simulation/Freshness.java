package io.starling.cluster.simulation;

import com.google.common.collect.Iterables;
import io.starling.api.v1.Write;
import io.starling.cluster.simulation.Earshot.Knowledge;
import io.starling.cluster.simulation.Oracle.Shown;
import io.starling.cluster.simulation.Timeline.Late;
import io.starling.cluster.simulation.Violation.Promise;
import io.starling.verify.fresh.DueWrites;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Judges what was called fresh. Up to level 6 no such snapshot may lack a late write. From level 7 it may, if each result that was
 * called fresh would be the same with any of them.
 */
final class Freshness {
    /**
     * @param arrivedByNanos it speaks of the writes that had reached a gateway by then
     * @param results those that it calls fresh, or null if it holds for every query that one could ask
     * @param knowledge of the failed and waiting writes, or null if it says nothing of them
     */
    record Claim(
            String what,
            long snapshot,
            long arrivedByNanos,
            @Nullable List<Shown> results,
            @Nullable Knowledge knowledge) {
        @Override
        public String toString() {
            return "%s, which is %d and speaks of writes until %d ms,"
                    .formatted(what, snapshot, arrivedByNanos / 1_000_000);
        }
    }

    private record Arrived(Write write, long snapshot, long byNanos) {}

    private record Tried(Late late, List<History.Try> tries) {}

    private record View(Knowledge knowledge, boolean isLocal) {}

    private final StepTimes steps;
    private final List<Claim> claims = new ArrayList<>();
    private final List<Arrived> arrivals = new ArrayList<>();
    private final List<Tried> tried = new ArrayList<>();
    private final Map<View, DueWrites<Tried>> due = new HashMap<>();
    private Map<String, Timeline> objects = Map.of();
    private int resultsPastLateWrites;

    Freshness(StepTimes steps) {
        this.steps = steps;
    }

    void add(Claim claim) {
        claims.add(claim);
    }

    void applied(Write write, long snapshot, long arrivedByNanos) {
        arrivals.add(new Arrived(write, snapshot, arrivedByNanos));
    }

    Consumer<History.Try> triesOf(Write write, long earliestSnapshot) {
        var each = new Tried(new Late(write, earliestSnapshot), new ArrayList<>());
        tried.add(each);
        return each.tries::add;
    }

    /** How many results were rightly fresh although their snapshot lacked a late write. */
    int resultsPastLateWrites() {
        return resultsPastLateWrites;
    }

    void judge(Map<String, Timeline> timelines) {
        objects = timelines;
        arrivals.sort(Comparator.comparingLong(Arrived::byNanos));
        var newestByArrival = new TreeMap<Long, Long>(Map.of(Long.MIN_VALUE, 0L));
        arrivals.forEach(each -> newestByArrival.put(
                each.byNanos,
                Math.max(each.snapshot, newestByArrival.lastEntry().getValue())));
        for (Claim claim : Iterables.concat(claims, claimsOfCentres())) {
            List<Late> arrived =
                    newestByArrival.lowerEntry(claim.arrivedByNanos).getValue() <= claim.snapshot
                            ? List.of()
                            : arrivedButLacked(claim);
            check(Promise.FRESH, claim, arrived, List.of());
            if (claim.knowledge != null && !lacked(claim, Knowledge.ALL).isEmpty()) {
                check(Promise.TRIED, claim, arrived, lacked(claim, claim.knowledge));
            }
        }
    }

    private List<Claim> claimsOfCentres() {
        var oracle = new Oracle(objects);
        return claims.stream()
                .flatMap(claim -> Objects.requireNonNullElse(claim.results, List.<Shown>of()).stream()
                        .flatMap(result -> oracle.centreAlone(result).stream())
                        .map(centre -> new Claim(
                                "a centre in " + claim.what,
                                centre.snapshot(),
                                claim.arrivedByNanos,
                                List.of(centre),
                                claim.knowledge)))
                .toList();
    }

    private List<Late> arrivedButLacked(Claim claim) {
        return arrivals.stream()
                .takeWhile(each -> each.byNanos < claim.arrivedByNanos)
                .filter(each -> each.snapshot > claim.snapshot)
                .map(each -> new Late(each.write, each.snapshot))
                .toList();
    }

    private List<DueWrites.Spell<Tried>> lacked(Claim claim, Knowledge knowledge) {
        long atMicros = (claim.arrivedByNanos + History.FRESH_NANOS) / 1000;
        return due.computeIfAbsent(new View(knowledge, claim.results != null), this::dueIn)
                .lackedBy(claim.snapshot, atMicros, atMicros);
    }

    private DueWrites<Tried> dueIn(View view) {
        var writes = new DueWrites<Tried>();
        for (Tried each : tried) {
            Write write = each.late.write();
            Timeline timeline = objects.get(write.getId());
            writes.add(
                    each.tries.stream()
                            .filter(one -> one.isKnownWith(view.knowledge))
                            .map(History.Try::times)
                            .toList(),
                    view.isLocal
                            ? timeline.wholeLackOf(write, each.late.earliest())
                            : timeline.lackOf(write, each.late.earliest()),
                    each);
        }
        return writes;
    }

    private void check(Promise promise, Claim claim, List<Late> arrived, List<DueWrites.Spell<Tried>> failed) {
        if (arrived.isEmpty() && failed.isEmpty()) {
            return;
        }
        Optional<String> fault = claim.results == null
                ? Optional.of((failed.isEmpty() ? arrived : failed).get(0).toString())
                : claim.results.stream()
                        .flatMap(result -> change(result, arrived, failed).stream())
                        .findFirst();
        if (fault.isPresent()) {
            throw new Violation(
                    promise, claim + " does not cover the write " + fault.get().replace('\n', ' '));
        }
    }

    /** A result may be newer than the progress that calls it fresh. */
    private Optional<String> change(Shown result, List<Late> arrived, List<DueWrites.Spell<Tried>> failed) {
        long snapshot = result.snapshot();
        List<Late> late = new ArrayList<>(arrived);
        late.removeIf(each -> each.earliest() <= snapshot);
        failed.stream()
                .filter(spell ->
                        snapshot < spell.lack().before() && spell.lack().at().test(snapshot))
                .forEach(spell -> late.add(spell.write().late));
        resultsPastLateWrites += late.isEmpty() ? 0 : 1;
        var oracle = new Oracle(objects);
        return late.stream()
                .map(each -> inSnapshotTime(each, snapshot))
                .collect(Collectors.groupingBy(each -> each.write().getId(), LinkedHashMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .filter(own -> oracle.isChangedBy(result, own.getKey(), own.getValue()))
                .map(own -> "%s, which would change %s. The object was %s, and its tries were %s"
                        .formatted(
                                own.getValue(),
                                result,
                                objects.get(own.getKey()).at(snapshot),
                                failed.stream()
                                        .filter(spell -> spell.write()
                                                .late
                                                .write()
                                                .getId()
                                                .equals(own.getKey()))
                                        .map(spell -> spell.write().tries)
                                        .toList()))
                .findFirst();
    }

    private Late inSnapshotTime(Late late, long snapshot) {
        long applied = late.write().getMark().getRenew() ? late.earliest() : snapshot;
        return new Late(
                steps.inSnapshotTime(new Timeline.Event(late.write(), applied, true))
                        .write(),
                late.earliest());
    }
}

package io.starling.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.starling.api.v1.EventsFrame;
import io.starling.api.v1.FenceEvent;
import io.starling.bench.Plans;
import io.starling.bench.ToyCluster;
import io.starling.bench.city.City;
import io.starling.bench.city.CityFences;
import io.starling.bench.plan.Scenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EventOracleTest {
    private static final City CITY = Plans.city(3, Scenario.FENCES, 0.0003);
    private static final CityFences FENCES = new CityFences(CITY);
    private static final ToyCluster CALM = cluster(0, 0);
    private static final List<FenceEvent> TRUTH = CALM.events(FENCES.all);

    enum Lie {
        MISSING,
        WHOLE_VISITS_MISSING,
        DOUBLED,
        INVENTED,
        REORDERED,
        ANOTHER_SNAPSHOT,
        ANOTHER_REASON,
        ANOTHER_PLACE
    }

    @Test
    void acceptsTrueEventsThroughUnknownAndRefusedWritesAtOnceOrInPortions() {
        for (ToyCluster cluster : List.of(CALM, cluster(0.4, 0.2))) {
            List<FenceEvent> events = cluster.events(FENCES.all);
            assertThat(events)
                    .filteredOn(event -> event.getKind() == FenceEvent.Kind.LEAVE)
                    .hasSizeGreaterThan(100);
            assertThat(complaints(cluster, events, 1)).isEmpty();
            assertThat(complaints(cluster, events, 20)).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void catchesOneLieAmongAllEvents(Lie lie) {
        var random = new SplittableRandom(1);
        for (int portions = 1; portions <= 6; portions++) {
            List<FenceEvent> events = new ArrayList<>(TRUTH);
            tell(lie, events, random.nextInt(events.size() * 9 / 10));
            assertThat(complaints(CALM, events, portions))
                    .isNotEmpty()
                    .allMatch(text -> text.startsWith("WRONG_EVENT"));
        }
    }

    @Test
    void catchesAVisitThatOutlastsItsReportWhileWritesGoOn() {
        var cluster = new ToyCluster(CITY, new Oracle(CITY, unused -> {}));
        cluster.write(2, 0, 0);
        cluster.write(60, 0, 1);
        cluster.write(2, 0, 0);
        List<FenceEvent> withoutExpiries = cluster.events(FENCES.all);
        assertThat(complaints(cluster, withoutExpiries, 1))
                .as("it may have been down meanwhile")
                .isEmpty();

        var steadyWrites = Fates.unknown(0, -1, 0).toBuilder();
        IntStream.range(0, 10_000).forEach(tenth -> steadyWrites.addFates(ToyCluster.snapshotAt(tenth / 10.0)));
        cluster.told.add(steadyWrites.build());

        assertThat(complaints(cluster, withoutExpiries, 1))
                .isNotEmpty()
                .allMatch(text -> text.startsWith("WRONG_EVENT"));
    }

    private static void tell(Lie lie, List<FenceEvent> events, int at) {
        FenceEvent event = events.get(at);
        FenceEvent.Builder other = event.toBuilder();
        switch (lie) {
            case MISSING -> events.remove(at);
            case WHOLE_VISITS_MISSING -> events.removeIf(one -> one.getId().equals(event.getId()));
            case DOUBLED -> events.add(at, event);
            case INVENTED ->
                events.add(at, other.setFence(FENCES.all.get(0).getName()).build());
            case REORDERED -> Collections.rotate(events.subList(at, at + events.size() / 20), -1);
            case ANOTHER_SNAPSHOT -> {
                events.set(at, other.setSnapshot(event.getSnapshot() + 1).build());
                events.sort(Comparator.comparingLong(FenceEvent::getSnapshot));
            }
            case ANOTHER_REASON ->
                events.set(at, other.setReasonValue(1 - event.getReasonValue()).build());
            case ANOTHER_PLACE ->
                events.set(at, other.setLatE7(event.getLatE7() + 1).build());
        }
    }

    private static ToyCluster cluster(double unknownShare, double refusedShare) {
        var cluster = new ToyCluster(CITY, new Oracle(CITY, unused -> {}));
        cluster.write(4, 0, 0);
        cluster.write(6, unknownShare, refusedShare);
        cluster.write(4, 0, 0);
        cluster.write(1, unknownShare, refusedShare);
        return cluster;
    }

    private static List<String> complaints(ToyCluster cluster, List<FenceEvent> events, int portions) {
        List<String> complaints = new ArrayList<>();
        var oracle = new EventOracle(CITY, FENCES, slice -> true, new Oracle(CITY, complaints::add));
        cluster.told.forEach(oracle::put);
        for (List<FenceEvent> portion : Lists.partition(events, 1 + events.size() / portions)) {
            IntStream.range(0, CITY.fleet().timetable().slices()).forEach(oracle::checkSettled);
            oracle.read(EventsFrame.newBuilder().addAllEvents(portion).build(), due -> {});
        }
        assertThat(oracle.finish()).isEqualTo(events.size());
        return complaints;
    }
}

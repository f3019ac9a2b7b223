package io.starling.cluster.ledger.catalog;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Space;
import io.starling.cluster.env.Level;
import io.starling.cluster.rows.GrowthLimit;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.wire.CommonRow;
import io.starling.cluster.wire.ForwarderCursor;
import io.starling.cluster.wire.Step;
import io.starling.model.FenceRules;
import io.starling.model.SpacePrefix;
import io.starling.model.geo.Place;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A space must find room for its only fence, and its first forwarder. */
class RoomForFencesTest {
    private final Catalog catalog = new Catalog();

    @Test
    void aFenceForEachRideNeverFillsTheMemory() {
        int limit = GrowthLimit.of(64 << 10, true);
        for (int ride = 1; ride <= 20_000; ride++) {
            begin(ride);
            String name = "pickup-" + ride;

            assertThat(put(name, limit))
                    .as("the only fence, that of ride %d", ride)
                    .isEqualTo(Outcome.APPLIED);

            var delete = FenceDelete.newBuilder().setName(name).setVersion(2);
            catalog.apply(CommonRow.newBuilder().setDelete(delete).build(), limit);
            // As after a checkpoint of every table.
            catalog.editions.searchFrom(catalog.editions.count());
            catalog.editions.raiseFloor(catalog.editions.count());
        }
    }

    @Test
    void aSpaceThatTakesAllTheFencesItCanLeavesAnotherItsFirst() {
        int limit = GrowthLimit.of(16 << 10, true);
        begin(1);
        int fences = 0;
        while (put(SpacePrefix.name(1, "f" + fences), limit) == Outcome.APPLIED) {
            fences++;
        }

        assertThat(fences).isPositive();
        assertThat(put("the-airport-of-the-default-space", limit)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void aSpaceThatTakesAllTheForwardersItCanLeavesAnotherItsFirst() {
        begin(1);
        catalog.apply(
                CommonRow.newBuilder()
                        .setPutSpace(Space.newBuilder().setName("greedy"))
                        .build(),
                GrowthLimit.ANY);
        int greedy = catalog.spaces.stored().getSpaces(0).getNumber();
        checkState(greedy != SpacePrefix.DEFAULT);
        checkState(forward(SpacePrefix.name(greedy, "first")) == Outcome.APPLIED);
        IntStream.range(0, FenceRules.FORWARDERS).forEach(hook -> forward(SpacePrefix.name(greedy, "hook-" + hook)));

        assertThat(forward("billing")).isEqualTo(Outcome.APPLIED);
    }

    @Test
    @ExpectedToFail(
            value = "hole-23: two spaces together can use up the forwarders of all",
            withExceptions = AssertionError.class)
    void twoSuchSpacesDoSoToo() {
        begin(1);
        for (int hook = 0; hook < FenceRules.FORWARDERS; hook++) {
            forward(SpacePrefix.name(1, "hook-" + hook));
            forward(SpacePrefix.name(2, "hook-" + hook));
        }

        assertThat(forward("billing")).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void aSearchAtAPlaceHoldsNoFenceOfAnotherSpace() {
        begin(1);
        checkState(put("airport", GrowthLimit.ANY) == Outcome.APPLIED);
        long place = Place.of(10_000_000, 10_000_000);

        assertThat(catalog.fencesAt(SpacePrefix.DEFAULT, "", place, 10).isDone())
                .isFalse();
        assertThat(catalog.fencesAt(1, "", place, 10).isDone()).isTrue();
    }

    private Outcome forward(String name) {
        var cursor = ForwarderCursor.newBuilder().setName(name).setVersion(1);
        return catalog.apply(CommonRow.newBuilder().setForwarder(cursor).build(), GrowthLimit.ANY)
                .getOutcome();
    }

    private void begin(long second) {
        catalog.begin(Step.newBuilder()
                .setLevel(Level.ofThisRelease())
                .setNumber(second)
                .setSnapshot(SimNode.EPOCH_MICROS + TimeUnit.SECONDS.toMicros(second))
                .build());
    }

    private Outcome put(String name, int limit) {
        var circle = Circle.newBuilder().setLon(1).setLat(1).setMeters(100);
        var fence = Fence.newBuilder().setName(name).setVersion(1).setCircle(circle);
        return catalog.apply(CommonRow.newBuilder().setPut(fence).build(), limit)
                .getOutcome();
    }
}

package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Include;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.index.results.Helpers;
import io.starling.index.selections.Grids;
import io.starling.index.store.Room;
import io.starling.model.SpacePrefix;
import io.starling.model.geo.Box;
import io.starling.model.geo.Footprint;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dseed=N} starts at another seed, and {@code -Dseeds=N} runs more of them. */
class RandomRegionTest {
    private static final List<Integer> SPACES = List.of(SpacePrefix.DEFAULT, 1, 257, SpacePrefix.LAST_NUMBER);

    static LongStream seeds() {
        long first = Long.getLong("seed", 0);
        return LongStream.range(first, first + Long.getLong("seeds", 48));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void standingResultsMatchAFullScan(long seed) {
        play(seed, Room.UNLIMITED, null, 1);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void theyDoSoWithFields(long seed) {
        play(seed, seed % 6 == 5 ? new SmallRoom(256 << 10) : Room.UNLIMITED, new RandomFields(seed), 1);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void theyDoSoInSeveralSpaces(long seed) {
        play(
                seed,
                seed % 5 == 4 ? new SmallRoom(256 << 10) : Room.UNLIMITED,
                seed % 2 == 0 ? new RandomFields(seed) : null,
                SPACES.size());
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void theyDoSoInARoomThatIsTooSmall(long seed) {
        var room = new SmallRoom(32L << 10 << seed % 5);
        play(seed, room, null, 1);
        assertThat(room.usedBytes).isZero();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void theyDoSoOnSeveralThreads(long seed) {
        Room room = seed % 5 == 4 ? new SmallRoom(256 << 10) : Room.UNLIMITED;
        play(
                new RandomWorld(seed),
                seed,
                room,
                seed % 2 == 0 ? new RandomFields(seed) : null,
                seed % 3 == 0 ? SPACES.size() : 1,
                true);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void theyDoSoWithAgesAndWithAreasForTheNearest(long seed) {
        var world = new RandomWorld(seed);
        world.asksFurther = true;
        var room = new SmallRoom(256 << 10);
        RandomFields fields = seed % 4 == 0 ? new RandomFields(seed) : null;
        play(
                world,
                seed,
                seed % 5 == 4 ? room : Room.UNLIMITED,
                fields,
                seed % 7 == 0 ? SPACES.size() : 1,
                seed % 3 == 0);
        assertThat(room.usedBytes).isZero();
    }

    private static void play(long seed, Room room, @Nullable RandomFields fields, int spaces) {
        play(new RandomWorld(seed), seed, room, fields, spaces, false);
    }

    private static void play(
            RandomWorld world, long seed, Room room, @Nullable RandomFields fields, int spaces, boolean helped) {
        Random random = world.random;
        CheckedRegion region = new CheckedRegion(world.box, room);
        var helpers = new RealHelpers(region, seed);
        region.helpers = helped ? helpers : Helpers.NONE;
        int keys = List.of(10, 150, 600, 1_500).get(random.nextInt(4));
        int queries = keys < 200 ? 200 : 40 + random.nextInt(3) / 2 * 60;
        long stepMicros = random.nextBoolean() ? 1_000_000 : 100_000;
        long snapshot = 1_799_000_000_000_000L;
        long seq = 0;
        for (int step = 0; step < 24; step++) {
            snapshot += random.nextInt(3) * stepMicros;
            // Now and then a step stands for many merged snapshots, or most of the fleet leaves.
            int writes = step == 0 || random.nextInt(6) == 0 ? 2 * keys : random.nextInt(keys / 4);
            int removePercent = step % 12 == 11 ? 90 : 5;
            for (int i = 0; i < writes; i++) {
                int key = random.nextInt(keys) * 2_654_435;
                if (random.nextInt(100) < removePercent) {
                    region.remove(key);
                } else {
                    Report report = world.report(key, region.fleet.get(key), seq++, snapshot)
                            .inSpace(SPACES.get(Math.floorMod(key, spaces)));
                    region.put(
                            fields == null ? report : fields.addTo(report, region.fleet.get(key)),
                            random.nextInt(20) > 0);
                }
            }
            // For some steps it is a spare, with no queries.
            renewQueries(
                    world,
                    fields,
                    spaces,
                    region,
                    snapshot,
                    step % 10 == 9 ? queries / 8 : step % 10 == 5 && seed % 3 == 0 ? 0 : queries);
            region.gatherMore();
            region.settle(snapshot, budgetNanos(random), budgetNanos(random));
        }
        assertThat(helpers.shares > 0).isEqualTo(helped);
        region.subscribers.values().forEach(subscriber -> checkFootprint(region, subscriber));
        List.copyOf(region.subscribers.keySet()).forEach(region::unwatch);
        List.copyOf(region.fleet.keySet()).forEach(region::remove);
        region.settle(snapshot);
        region.settle(snapshot + Grids.LINGER_MICROS);
        assertThat(region.index.labels()).as("labels that outlive their users").isZero();
    }

    private static long budgetNanos(Random random) {
        return random.nextInt(3) == 0 ? random.nextInt(100_000) : CheckedRegion.AMPLE_NANOS;
    }

    private static void renewQueries(
            RandomWorld world,
            @Nullable RandomFields fields,
            int spaces,
            CheckedRegion region,
            long snapshot,
            int queries) {
        Random random = world.random;
        List<Report> fleet = new ArrayList<>(region.fleet.values());
        while (region.subscribers.size() < queries + queries / 10) {
            double reachMeters = random.nextInt(4) == 0 ? world.meters() : Double.POSITIVE_INFINITY;
            Query query = fields == null ? world.query(fleet) : fields.addTo(world.query(fleet));
            query = SpacePrefix.query(SPACES.get(region.subscribers.size() % spaces), query);
            for (int equal = random.nextInt(8) == 0 ? random.nextInt(5) : 0; equal >= 0; equal--) {
                if (query.hasNearest() && reachMeters < 1e7 && random.nextInt(4) == 0) {
                    // The same result for now, but not once it moves.
                    query = query.toBuilder()
                            .setNearest(query.getNearest().toBuilder().setMaxMeters(reachMeters * (1 + equal)))
                            .build();
                }
                if (fields != null && equal % 2 == 1) {
                    query = query.toBuilder().addInclude(Include.SPEED).build();
                }
                long tag = region.watch(query, reachMeters, random.nextBoolean());
                if (!query.hasNearest()) {
                    varyArea(random, region, snapshot, tag);
                }
            }
        }
        for (long tag : List.copyOf(region.subscribers.keySet())) {
            if (region.subscribers.get(tag).query.hasNearest() && random.nextInt(8) == 0) {
                int[] to = world.placeAfter(region.subscribers.get(tag).query.getNearest());
                region.move(tag, to[0], to[1], random.nextInt(4) == 0 ? world.meters() : Double.POSITIVE_INFINITY);
            }
        }
        List<Long> tags = new ArrayList<>(region.subscribers.keySet());
        while (tags.size() > queries) {
            region.unwatch(tags.remove(random.nextInt(tags.size())));
        }
    }

    private static void varyArea(Random random, CheckedRegion region, long snapshot, long tag) {
        if (random.nextInt(8) == 0) {
            region.countOnly(tag);
        }
        // A snapshot that is settled again, after more writes, no longer names one result.
        List<Long> pasts =
                region.pasts.keySet().stream().filter(past -> past < snapshot).toList();
        if (!pasts.isEmpty() && random.nextInt(3) == 0) {
            region.startFrom(tag, pasts.get(random.nextInt(pasts.size())));
        }
    }

    private static void checkFootprint(CheckedRegion region, CheckedRegion.Subscriber subscriber) {
        Query query = subscriber.query;
        Footprint footprint = Footprint.of(query);
        for (Member member : FullScan.answer(query, subscriber.reachMeters, region.fleet.values(), 0)) {
            Box spot = new Box(member.getLonE7(), member.getLatE7(), member.getLonE7(), member.getLatE7());
            assertThat(footprint.touches(spot, member.getMeters()))
                    .as("%s reaches %s", query, spot)
                    .isTrue();
        }
    }
}

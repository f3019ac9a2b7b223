package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.cluster.queries.mirrors.District;
import io.starling.cluster.queries.mirrors.MirrorKey;
import io.starling.index.results.PartialSink;
import io.starling.index.store.Room;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mirrors follow one region, whose fleet has spaces, fields, marks, old fix times, expiries and reused keys. It lies in
 * the index's package for the sake of {@link RandomWorld} and {@link FullScan}, and takes the options of {@link
 * RandomRegionTest}.
 */
class RandomMirrorTest {
    private static final List<Integer> SPACES = List.of(SpacePrefix.DEFAULT, 257, SpacePrefix.LAST_NUMBER);
    private static final int MOST_MIRRORS = 24;

    private final Map<Integer, Report> fleet = new LinkedHashMap<>();
    private final List<Source> sources = new ArrayList<>();
    private long snapshot = 1_799_000_000_000_000L;
    private long seq;

    /** A mirror, and how far the region has come with its area. */
    private static final class Source {
        final MirrorKey key;
        final CheckedMirror mirror;
        int handle;
        boolean whole;
        boolean paused;
        long wholeAt;

        Source(MirrorKey key, Room room) {
            this.key = key;
            mirror = new CheckedMirror(key, room);
        }
    }

    static LongStream seeds() {
        return RandomRegionTest.seeds();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void guestsMatchAFullScan(long seed) {
        var world = new RandomWorld(seed);
        world.asksFurther = seed % 3 > 0;
        Random random = world.random;
        var fields = new RandomFields(seed);
        var region = new RegionIndex(world.box);
        var room = new SmallRoom(seed % 5 == 4 ? 256 << 10 : 1L << 40);
        int spaces = seed / 8 % 2 == 0 ? 1 : SPACES.size();
        int keys = List.of(30, 150, 900).get(random.nextInt(3));
        long stepMicros = random.nextBoolean() ? 1_000_000 : 100_000;
        for (int step = 0; step < 24; step++) {
            snapshot += random.nextInt(1, 3) * stepMicros;
            int writes = step == 0 || random.nextInt(6) == 0 ? 2 * keys : random.nextInt(keys / 4);
            for (int i = 0; i < writes; i++) {
                write(world, fields, region, random.nextInt(keys) * 2_654_435, spaces, step % 12 == 11 ? 90 : 5);
            }
            List<Report> some = List.copyOf(fleet.values());
            for (int i = 0; i < (step == 0 ? 120 : 30); i++) {
                Query query = random.nextBoolean() ? world.query(some) : fields.addTo(world.query(some));
                if (query.hasNearest()) {
                    admit(SpacePrefix.query(SPACES.get(random.nextInt(spaces)), query), random, region, room);
                }
            }
            sources.forEach(source -> disturb(source, world, region));
            settle(region, random);
        }
        assertThat(sources.stream().mapToInt(each -> each.mirror.checkedMembers).sum())
                .isPositive();
        sources.forEach(source -> source.mirror.index.close());
        assertThat(room.usedBytes).isZero();
    }

    /** A key passes to another space only with another id. */
    private void write(
            RandomWorld world, RandomFields fields, RegionIndex region, int key, int spaces, int removePercent) {
        if (world.random.nextInt(100) < removePercent) {
            fleet.remove(key);
            region.remove(key);
            return;
        }
        Report old = world.random.nextInt(30) == 0 ? null : fleet.get(key);
        Report report = fields.addTo(world.report(key, old, seq++, snapshot), old)
                .inSpace(old == null ? SPACES.get(world.random.nextInt(spaces)) : old.space());
        fleet.put(key, report);
        region.put(report.toState(true, true));
    }

    private void admit(Query query, Random random, RegionIndex region, Room room) {
        List<MirrorKey> candidates = MirrorKey.candidatesOf(query.getFilter());
        MirrorKey key = candidates.get(random.nextInt(candidates.size()));
        if (sources.size() < MOST_MIRRORS && sources.stream().noneMatch(source -> source.key.equals(key))) {
            sources.add(new Source(key, room));
            follow(sources.get(sources.size() - 1), region);
        }
        sources.stream().filter(source -> candidates.contains(source.key)).forEach(each -> each.mirror.watch(query));
    }

    private void follow(Source source, RegionIndex region) {
        long tag = sources.indexOf(source) | PartialSink.LEAN_MOVES;
        source.handle = region.watch(source.key.sourceQuery(District.GLOBE), Double.POSITIVE_INFINITY, true, tag);
        source.whole = false;
        source.paused = false;
    }

    /** Guests move and leave, and the source now and then resumes or starts over. */
    private void disturb(Source source, RandomWorld world, RegionIndex region) {
        Random random = world.random;
        CheckedMirror mirror = source.mirror;
        for (int number : List.copyOf(mirror.guests.keySet())) {
            if (random.nextInt(8) == 0) {
                int[] to = world.placeAfter(mirror.guests.get(number).query.getNearest());
                mirror.move(number, to[0], to[1]);
            } else if (random.nextInt(8) == 0) {
                mirror.unwatch(number);
            }
        }
        if (random.nextInt(5) == 0) {
            boolean resumes = source.whole && random.nextBoolean();
            region.unwatch(source.handle);
            follow(source, region);
            if (resumes) {
                region.startFrom(source.handle, source.wholeAt);
            }
        } else if (source.paused) {
            source.paused = false;
            region.gatherMore(source.handle);
        }
    }

    private void settle(RegionIndex region, Random random) {
        fleet.values().removeIf(report -> report.expires() <= snapshot);
        region.settle(snapshot, budgetNanos(random), new PartialSink() {
            @Override
            public void partial(long tag, int count, double meters, boolean whole, byte[] change, int at, int length) {
                Source source = sources.get((int) tag);
                source.mirror.index.apply(snapshot, change, at, length);
                source.whole = whole;
            }

            @Override
            public void pieceEnded(long tag) {
                sources.get((int) tag).paused = true;
            }
        });
        for (Source source : sources) {
            source.wholeAt = source.whole ? snapshot : source.wholeAt;
            // A mirror may take several snapshots' changes before it settles.
            if (source.whole && random.nextInt(6) > 0) {
                source.mirror.settle(snapshot, budgetNanos(random), fleet);
                assertThat(source.mirror.index.objects())
                        .isEqualTo(FullScan.answer(source.key.sourceQuery(District.GLOBE), 0, fleet.values(), snapshot)
                                .size());
            }
        }
    }

    private static long budgetNanos(Random random) {
        return random.nextInt(4) == 0 ? random.nextInt(100_000) : CheckedRegion.AMPLE_NANOS;
    }
}

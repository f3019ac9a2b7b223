package io.starling.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.model.geo.Box;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many nearest queries beside objects that share a coordinate. */
class PilesTest {
    private static final int LON = 134_000_000;
    private static final int LAT = 525_000_000;

    private final CheckedRegion region = new CheckedRegion(Box.GLOBE);
    private long seq;

    @Test
    void changesBehindAllCandidatesCostTheQueriesNothing() {
        for (int key = 1000; key < 2000; key++) {
            region.put(Report.still(key, LON, LAT, ++seq, "free"), true);
        }
        for (int i = 0; i < 50; i++) {
            Query.Builder query = nearest(3, 0, i);
            query.getFilterBuilder().addAll("free");
            region.watch(query.build(), Double.POSITIVE_INFINITY, false);
        }
        region.settle(0);

        for (int round = 0; round < 20; round++) {
            for (int key = 1500; key < 1510; key++) {
                region.put(Report.still(key, LON, LAT, ++seq, round % 2 == 0 ? "busy" : "free"), true);
            }
            region.settle(30_000_000 + round);
        }

        assertThat(region.index.queryNanosPerSecond()).isZero();
    }

    @Test
    void aMemberThatMovesDeepIntoAPileLeavesTheResults() {
        region.put(Report.still(9999, LON + 1000, LAT, ++seq), true);
        for (int key = 1000; key < 1100; key++) {
            region.put(Report.still(key, LON + 11_000, LAT, ++seq), true);
        }
        for (int i = 0; i < 50; i++) {
            region.watch(nearest(3, 0, i).build(), Double.POSITIVE_INFINITY, false);
        }
        region.settle(0);
        for (int key = 2000; key < 2100; key++) {
            region.put(Report.still(key, LON + 10_000, LAT, ++seq), true);
        }
        region.settle(1);

        region.put(Report.still(9999, LON + 10_000, LAT, ++seq), true);
        region.settle(2);

        assertThat(region.subscribers.get(0L).members.ranked()).noneMatch(member -> member.getKey() == 9999);
    }

    /** The two piles are equally far from most queries. */
    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4})
    void resultsStayExact(long seed) {
        var random = new SplittableRandom(seed);
        for (int key = 0; key < 400; key++) {
            change(key, random);
        }
        for (int i = 0; i < 160; i++) {
            Query.Builder query = nearest(1 + random.nextInt(i % 9 == 0 ? 150 : 6), i % 3 == 0 ? 40 : 0, i);
            query.setAheadSeconds(i % 2 == 0 ? 0 : 10);
            if (seed % 2 == 0) {
                query.getFilterBuilder().addAny("free").addAny("van");
            }
            if (i % 7 == 0) {
                query.getFilterBuilder().addNone("van");
            }
            region.watch(query.build(), Double.POSITIVE_INFINITY, false);
        }
        for (int snapshot = 0; snapshot < 60; snapshot++) {
            for (int i = random.nextInt(snapshot % 10 == 9 ? 600 : 60); i > 0; i--) {
                change(random.nextInt(400), random);
            }
            region.settle(snapshot);
        }
    }

    private void change(int key, SplittableRandom random) {
        int lon = random.nextInt(20) == 0 ? LON + 5000 : random.nextBoolean() ? LON - 100 : LON + 100;
        String[] tags = new String[][] {{"free"}, {"free"}, {"busy"}, {"van"}, {"free", "van"}}[random.nextInt(5)];
        if (random.nextInt(20) == 0) {
            region.remove(key);
        } else {
            region.put(Report.still(key, lon, LAT, ++seq, tags), true);
        }
    }

    private static Query.Builder nearest(int k, int eastE7, int northE7) {
        Query.Builder query = Query.newBuilder();
        query.getNearestBuilder()
                .setLon((LON + eastE7) / 1e7)
                .setLat((LAT + northE7) / 1e7)
                .setK(k);
        return query;
    }
}

package io.starling.index.queries;

import io.starling.index.matching.Hits;
import io.starling.index.objects.ChangeLog;
import io.starling.index.store.Prefetch;
import io.starling.roads.Chart;
import io.starling.roads.Metric;
import io.starling.roads.RoadMap;
import io.starling.roads.Snap;

/**
 * Brings what a batch of turns by road will need into the cache: the snaps of the objects that have hit them, and the lines of
 * their charts. A snap alone follows a chain of five misses. Only in short loops do those overlap. No result depends on it.
 */
final class RoadFetcher {
    private static final int HITS_PER_QUERY = 4;

    private final Settlement settlement;
    private final Charts charts;

    // By hit.
    private int[] numbers = {};
    private int[] changes = {};
    private long[] snaps = {};

    private long[] unsnapped = {};

    RoadFetcher(Settlement settlement) {
        this.settlement = settlement;
        charts = settlement.table.charts;
    }

    /** Takes the rows of so many awake queries, from this one on. */
    void fetch(Hits hits, int from, int[] rows, int queries) {
        int count = gather(hits, from, rows, queries);
        if (count == 0) {
            return;
        }
        ChangeLog log = settlement.fleet.log;
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += charts.of(numbers[i]).length + charts.metric(numbers[i]).most;
        }
        for (int i = 0; i < count; i++) {
            sum += charts.users(numbers[i]).snaps.fetch(log.place(changes[i]));
        }
        RoadTools tools = settlement.ranking.tools(charts.metric(numbers[0]));
        sum += fetchRoads(tools, count);
        for (int i = 0; i < count; i++) {
            Metric metric = charts.metric(numbers[i]);
            snaps[i] = i > 0 && changes[i] == changes[i - 1] && metric == charts.metric(numbers[i - 1])
                    ? snaps[i - 1]
                    : tools.snap(metric, charts.users(numbers[i]), log.place(changes[i]), log.motion(changes[i]));
        }
        for (int i = 0; i < count; i++) {
            long[] chart = charts.of(numbers[i]);
            if (chart.length > 0 && snaps[i] != Snap.NONE) {
                sum += Chart.fetch(chart, charts.metric(numbers[i]).map, snaps[i]);
            }
        }
        Prefetch.keep(sum);
    }

    /** Returns how many hits are likely to be measured. */
    private int gather(Hits hits, int from, int[] rows, int queries) {
        if (numbers.length < HITS_PER_QUERY * queries) {
            numbers = new int[HITS_PER_QUERY * queries];
            changes = new int[numbers.length];
            snaps = new long[numbers.length];
            unsnapped = new long[numbers.length];
        }
        Ranking ranking = settlement.ranking;
        int count = 0;
        for (int i = 0; i < queries; i++) {
            int hit = ranking.isByRoad(rows[i]) ? hits.peek(hits.awake(from + i)) : Hits.END;
            for (int left = HITS_PER_QUERY; hit != Hits.END && left > 0; hit = hits.next(hit), left--) {
                numbers[count] = settlement.table.rows.number(rows[i]);
                changes[count] = hits.change(hit);
                count += ranking.mayReach(rows[i], settlement.fleet.log.place(changes[count])) ? 1 : 0;
            }
        }
        return count;
    }

    /** For the places without a snap, on the first query's map. */
    private long fetchRoads(RoadTools tools, int count) {
        MapUsers users = charts.users(numbers[0]);
        RoadMap map = charts.metric(numbers[0]).map;
        int missing = 0;
        for (int i = 0; i < count; i++) {
            long place = settlement.fleet.log.place(changes[i]);
            if ((i == 0 || changes[i] != changes[i - 1]) && charts.users(numbers[i]) == users && !users.snaps.has(place)) {
                unsnapped[missing++] = place;
            }
        }
        return tools.snapperOf(map).fetch(unsnapped, missing);
    }
}

package io.starling.index.queries;

import io.starling.index.store.Blocks;
import io.starling.index.store.Prefetch;
import io.starling.roads.Metric;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** All that the usual turn of a query by road needs, by the query's number. So it meets neither the query nor a tree. */
final class Charts {
    static final long[] NONE = {};

    private static final int MOST_FETCHED_WORDS = 80;

    private long[][] kept = {};
    private @Nullable Metric[] metrics = {};
    private @Nullable MapUsers[] users = {};

    void add(int number, Metric metric, MapUsers mapUsers) {
        if (number >= kept.length) {
            kept = Arrays.copyOf(kept, number + number / 2 + 2);
            metrics = Arrays.copyOf(metrics, kept.length);
            users = Arrays.copyOf(users, kept.length);
        }
        kept[number] = NONE;
        metrics[number] = metric;
        users[number] = mapUsers;
    }

    void remove(int number) {
        kept[number] = NONE;
        metrics[number] = null;
        users[number] = null;
    }

    /** {@link #NONE} while the query goes by its tree, or has none. */
    long[] of(int number) {
        return kept[number];
    }

    /** Several threads may do so, each for other queries. */
    void set(int number, long[] chart) {
        kept[number] = chart;
    }

    Metric metric(int number) {
        return Objects.requireNonNull(metrics[number]);
    }

    MapUsers users(int number) {
        return Objects.requireNonNull(users[number]);
    }

    /** Reads these queries' charts into the cache, and for each the snap of one object. */
    void fetch(int[] numbers, int[] slots, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += kept[numbers[i]].length + metric(numbers[i]).most;
        }
        for (int i = 0; i < count; i++) {
            sum += users(numbers[i]).snaps.fetch(slots[i]);
        }
        for (int i = 0; i < count; i++) {
            sum += users(numbers[i]).snaps.fetchRoad(slots[i], metric(numbers[i]).map);
        }
        for (int i = 0; i < count; i++) {
            long[] chart = kept[numbers[i]];
            int last = Math.min(chart.length, MOST_FETCHED_WORDS) - 1;
            for (int at = last; at > 0; at -= Blocks.LONGS_PER_LINE) {
                sum += chart[at];
            }
        }
        Prefetch.keep(sum);
    }
}

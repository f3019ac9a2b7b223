package io.starling.benchmarks.index;

import io.starling.bench.city.City;
import io.starling.model.ObjectState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/** Plays a city against the index, and shows what its regions take and give after the warm-up. */
public final class Playback {
    private static final long START_MICROS = 1_799_000_000_000_000L;

    /** About 8 ms. Real snapshots are no round numbers either. */
    private static final int ROUND_MICROS = 8_003;

    private static final int REGION_OBJECTS = 200_000;

    /** Hears one region after another. The arguments are valid until the call returns. */
    public interface Tap {
        default void onFeed(long snapshot, List<ObjectState> rows, IntArrayList leftKeys) {}

        default void onChange(byte[] change, int offset, int length) {}
    }

    private Playback() {}

    public static void play(City city, double seconds, Tap tap) {
        var feed = new Feed(city.fleet(), REGION_OBJECTS);
        var askers = new QuerySchedule(city, feed.regions);
        int warmupSeconds = city.plan().warmupSeconds();
        for (long micros = ROUND_MICROS; (double) micros < 1e6 * (warmupSeconds + seconds); micros += ROUND_MICROS) {
            double now = (double) micros / 1e6;
            feed.report(now, START_MICROS + micros);
            askers.ask(now);
            for (Region region : feed.regions) {
                region.tap = now < warmupSeconds ? region.tap : tap;
                region.settle(START_MICROS + micros);
            }
        }
    }
}

package io.starling.bench.city;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/** How many travellers each 250 m cell holds at one time. */
final class Crowding {
    private static final double CELL_METERS = 250;

    private final Long2IntOpenHashMap counts = new Long2IntOpenHashMap();

    /** The cells with at least this count hold 1% of the travellers. */
    private final int hottestCount;

    Crowding(Traffic traffic, int travellers, double time) {
        Fix fix = new Fix();
        for (int traveller = 0; traveller < travellers; traveller++) {
            traffic.place(traveller, time, fix);
            counts.addTo(cellOf(fix), 1);
        }
        int[] rising = counts.values().toIntArray();
        Arrays.sort(rising);
        int cell = rising.length - 1;
        for (int held = rising[cell]; held < travellers / 100; held += rising[cell]) {
            cell--;
        }
        hottestCount = rising[cell];
    }

    boolean isHottest(Fix fix) {
        return counts.get(cellOf(fix)) >= hottestCount;
    }

    static long cellOf(Fix fix) {
        return ((long) fix.town << 48)
                + ((long) Math.floor(fix.x / CELL_METERS) << 24)
                + (long) Math.floor(fix.y / CELL_METERS);
    }
}

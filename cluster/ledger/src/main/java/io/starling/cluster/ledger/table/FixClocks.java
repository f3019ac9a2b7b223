package io.starling.cluster.ledger.table;

import static java.util.concurrent.TimeUnit.SECONDS;

/** While snapshot time and the voters' clocks are far apart, the senders' fix times tell which of the two they go by. */
public final class FixClocks {
    private static final int SLOTS_PER_LOOK = 256;
    private static final long RECENT_MICROS = SECONDS.toMicros(60);
    private static final long LIVE_MICROS = SECONDS.toMicros(5);

    private FixClocks() {}

    /** In one slice of the table: the recent reports that were live by snapshot time, less those that were nearer to the clocks. */
    public static int votes(Table table, long look, long snapshot) {
        int votes = 0;
        for (int i = 0; i < Math.min(SLOTS_PER_LOOK, table.slots); i++) {
            ObjectRecord record = table.pages.recordOrBlank(Math.floorMod(look * SLOTS_PER_LOOK + i, table.slots));
            if (record.state() == ObjectRecord.PLACED && record.applied() > snapshot - RECENT_MICROS) {
                votes += record.isBehind(ObjectRecord.SHIFTED)
                        ? -1
                        : record.wasTakenAfter(record.applied() - LIVE_MICROS) ? 1 : 0;
            }
        }
        return votes;
    }
}

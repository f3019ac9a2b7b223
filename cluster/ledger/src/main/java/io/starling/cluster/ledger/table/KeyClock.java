package io.starling.cluster.ledger.table;

import io.starling.cluster.wire.ImageHead;
import io.starling.cluster.wire.KeyTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Tells which keys of marks still hold. They age by the {@link MarkClock}. Below level 6 that knows no past, and of all downtime
 * only the long gaps between steps are left out.
 */
final class KeyClock {
    /** Ten real minutes, even while snapshot time runs 5% fast to meet the clocks. */
    private static final long KEPT_MICROS = TimeUnit.SECONDS.toMicros(630);

    /** The most that one step ages a key. So there are no more outages to remember than a key has seconds. */
    private static final long MOST_STEP_MICROS = TimeUnit.SECONDS.toMicros(1);

    /** Oldest first. */
    private final List<KeyTime.Outage> outages = new ArrayList<>();

    /** Until a mark or restore of format 4 has applied, a step may be one that an earlier release has taken. */
    private boolean skipsOutages;

    private MarkClock served = MarkClock.START;

    void skipOutages() {
        skipsOutages = true;
    }

    /** Takes the snapshots of the table's last step and of its next. */
    void onStep(long last, long next, MarkClock after) {
        served = after;
        if (skipsOutages && next - last > MOST_STEP_MICROS) {
            outages.add(KeyTime.Outage.newBuilder()
                    .setFrom(last + MOST_STEP_MICROS)
                    .setTo(next)
                    .build());
        }
        while (!outages.isEmpty() && outages.get(0).getTo() <= oldestHeld(next)) {
            outages.remove(0);
        }
    }

    /** The earliest snapshot whose keys hold at this one. */
    long oldestHeld(long snapshot) {
        long oldest = snapshot - KEPT_MICROS;
        for (int i = outages.size() - 1; i >= 0 && outages.get(i).getTo() > oldest; i--) {
            oldest -= outages.get(i).getTo() - outages.get(i).getFrom();
        }
        return Math.min(oldest, served.shifted(snapshot, -KEPT_MICROS));
    }

    KeyTime save() {
        return KeyTime.newBuilder()
                .setSkipsOutages(skipsOutages)
                .addAllOutages(outages)
                .build();
    }

    KeyClock load(ImageHead head) {
        KeyTime saved = head.getKeyTime();
        served = MarkClock.of(head);
        skipsOutages = saved.getSkipsOutages();
        outages.addAll(saved.getOutagesList());
        return this;
    }
}

package io.starling.cluster.state;

import io.starling.api.v1.Downtime;
import java.util.ArrayDeque;
import java.util.List;

/** The latest downtimes, from which a caller can work out when a mark expires. */
final class Downtimes {
    private static final int MOST = 50;

    private final ArrayDeque<Downtime> latest = new ArrayDeque<>();

    /** A downtime goes on for as long as no write applies and no mark can expire. */
    void onCut(boolean previousWrote, long snapshot, long downMicros) {
        if (!previousWrote && !latest.isEmpty() && latest.getLast().getTo() == snapshot - downMicros) {
            add(latest.removeLast().toBuilder().setTo(snapshot).build());
        } else {
            add(Downtime.newBuilder()
                    .setFrom(snapshot - downMicros)
                    .setTo(snapshot)
                    .build());
        }
    }

    void add(Downtime next) {
        latest.add(next);
        if (latest.size() > MOST) {
            latest.removeFirst();
        }
    }

    List<Downtime> latest() {
        return List.copyOf(latest);
    }
}

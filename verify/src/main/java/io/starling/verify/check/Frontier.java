package io.starling.verify.check;

import io.starling.verify.history.Event;
import java.util.Map;
import java.util.TreeMap;

/** For any moment, the newest of the snapshots that were noted before it. They may be noted in any order. */
final class Frontier {
    private static final Witness NOTHING = new Witness(0, Event.noted(Event.Kind.START, "", 0, 0, ""));

    record Witness(long snapshot, Event event) {
        @Override
        public String toString() {
            return snapshot + " (" + Findings.describe(event) + ")";
        }
    }

    private final TreeMap<Long, Witness> steps = new TreeMap<>();

    void note(long time, long snapshot, Event event) {
        if (snapshot <= before(time + 1).snapshot) {
            return;
        }
        steps.put(
                time, new Witness(snapshot, Event.noted(event.kind(), event.source(), event.sent(), event.got(), "")));
        var later = steps.tailMap(time, false).values().iterator();
        while (later.hasNext() && later.next().snapshot <= snapshot) {
            later.remove();
        }
    }

    Witness before(long time) {
        Map.Entry<Long, Witness> step = steps.lowerEntry(time);
        return step == null ? NOTHING : step.getValue();
    }
}

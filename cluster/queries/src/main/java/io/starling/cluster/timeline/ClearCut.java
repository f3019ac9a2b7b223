package io.starling.cluster.timeline;

import io.starling.cluster.wire.ClearTimes;
import java.util.HashMap;
import java.util.Map;

/** Up to when one snapshot has every live write that was tried. Later cuts can move that either way. */
final class ClearCut {
    private long nanos;
    private Map<String, Long> ofSpaces;

    ClearCut(ClearTimes times) {
        nanos = times.getNanos();
        ofSpaces = times.getNanosOfSpacesCount() == 0 ? Map.of() : new HashMap<>(times.getNanosOfSpacesMap());
    }

    long nanos(String space) {
        Long own = ofSpaces.get(space);
        return (own != null && own - nanos < 0) ? own : nanos;
    }

    /** This snapshot lacks whatever a later one does. Returns by how much its times have gone back in all. */
    long lowerTo(ClearCut later) {
        long fallNanos = Math.max(0, nanos - later.nanos);
        nanos -= fallNanos;
        for (Map.Entry<String, Long> space : later.ofSpaces.entrySet()) {
            long ownNanos = nanos(space.getKey()) - space.getValue();
            if (ownNanos > 0) {
                ofSpaces = ofSpaces.isEmpty() ? new HashMap<>() : ofSpaces;
                ofSpaces.put(space.getKey(), space.getValue());
                fallNanos += ownNanos;
            }
        }
        return fallNanos;
    }
}

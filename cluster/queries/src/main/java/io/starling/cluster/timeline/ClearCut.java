package io.starling.cluster.timeline;

import io.starling.cluster.wire.ClearTimes;
import java.util.HashMap;
import java.util.Map;

/** Up to when one snapshot has every live write that was tried. Later cuts can move that either way. */
final class ClearCut {
    private long nanos;
    private Map<String, Long> ofSpaces;

    /** The same but for the writes that are in lists. */
    private Map<String, Long> ofUnlisted;

    ClearCut(ClearTimes times) {
        nanos = times.getNanos();
        ofSpaces = times.getNanosOfSpacesCount() == 0 ? Map.of() : new HashMap<>(times.getNanosOfSpacesMap());
        ofUnlisted = ofSpaces.isEmpty() ? Map.of() : new HashMap<>(ofSpaces);
        if (!ofUnlisted.isEmpty()) {
            times.getUnlistedMap()
                    .forEach((space, unlisted) -> ofUnlisted.put(space, times.getMadeNanos() - unlisted.getAgeNanos()));
        }
    }

    long nanos(String space) {
        return earlier(ofSpaces, space);
    }

    long unlistedNanos(String space) {
        return earlier(ofUnlisted, space);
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

    /** The same for the other times. Returns whether any has gone back. */
    boolean lowerUnlistedTo(ClearCut later) {
        boolean fell = false;
        for (Map.Entry<String, Long> space : later.ofUnlisted.entrySet()) {
            if (unlistedNanos(space.getKey()) - space.getValue() > 0) {
                ofUnlisted = ofUnlisted.isEmpty() ? new HashMap<>() : ofUnlisted;
                ofUnlisted.put(space.getKey(), space.getValue());
                fell = true;
            }
        }
        return fell;
    }

    private long earlier(Map<String, Long> bySpace, String space) {
        Long own = bySpace.get(space);
        return (own != null && own - nanos < 0) ? own : nanos;
    }
}

package io.starling.cluster.simulation;

import io.starling.cluster.wire.ClearTimes;
import io.starling.cluster.wire.Cut;
import io.starling.model.SpaceRules;

/** Reads a cut as a gateway's queries get it. */
public final class ClearAges {
    private ClearAges() {}

    /** How long before the cut the oldest write of the default space was tried that it may lack. */
    public static long of(Cut cut) {
        ClearTimes clear = cut.getClear();
        return clear.getMadeNanos()
                - Math.min(clear.getNanos(), clear.getNanosOfSpacesOrDefault(SpaceRules.DEFAULT, clear.getNanos()));
    }
}

package io.starling.cluster.timeline;

import io.starling.api.v1.StaleCause;

/** The reasons for staleness, as callers are told them. */
public final class Causes {
    public static final StaleCause LATE = StaleCause.newBuilder().setCause("late").build();
    public static final StaleCause COSTLY = StaleCause.newBuilder().setCause("costly").build();
    public static final StaleCause CUT_OFF = StaleCause.newBuilder().setCause("cutOff").build();

    private Causes() {}

    public static StaleCause write(String sender, String id) {
        return StaleCause.newBuilder().setCause("write").setSender(sender).setId(id).build();
    }

    public static StaleCause write(Spot spot, boolean showsId) {
        return write(spot.sender, showsId ? spot.id : "");
    }

    static StaleCause source(String name) {
        return StaleCause.newBuilder().setCause("source").setSender(name).build();
    }
}

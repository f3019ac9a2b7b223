package io.starling.cluster.timeline;

import io.starling.api.v1.StaleCause;
import java.util.List;

/** The reasons for staleness, as callers are told them. */
public final class Causes {
    public static final String WRITE = "write";
    private static final String SOURCE = "source";
    public static final StaleCause LATE =
            StaleCause.newBuilder().setCause("late").build();
    public static final StaleCause COSTLY =
            StaleCause.newBuilder().setCause("costly").build();
    public static final StaleCause CUT_OFF =
            StaleCause.newBuilder().setCause("cutOff").build();

    public static final List<String> ALL =
            List.of(WRITE, SOURCE, LATE.getCause(), COSTLY.getCause(), CUT_OFF.getCause());

    private Causes() {}

    public static StaleCause write(String sender, String id) {
        return StaleCause.newBuilder()
                .setCause(WRITE)
                .setSender(sender)
                .setId(id)
                .build();
    }

    public static StaleCause write(Spot spot, boolean showsId) {
        return write(spot.sender, showsId ? spot.id : "");
    }

    static StaleCause source(String name) {
        return StaleCause.newBuilder().setCause(SOURCE).setSender(name).build();
    }
}

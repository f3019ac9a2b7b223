package io.starling.roads;

import java.util.Locale;

/** Who travels on a map. Files name it by its position here. */
public enum Profile {
    CAR(240_000, 20_000, true),
    BIKE(450_000, 0, true),
    FOOT(720_000, 0, false);

    /** The microseconds for each metre of a straight leg between a place and its road. */
    public final int legPace;

    public final int uTurnMs;
    /** Whether a moving object must go on the way that it is heading. */
    public final boolean followsHeading;

    Profile(int legPace, int uTurnMs, boolean followsHeading) {
        this.legPace = legPace;
        this.uTurnMs = uTurnMs;
        this.followsHeading = followsHeading;
    }

    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}

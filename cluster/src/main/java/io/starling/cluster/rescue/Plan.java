package io.starling.cluster.rescue;

import io.starling.cluster.shards.Shards;
import java.util.stream.IntStream;

/**
 * What an operator confirms: who survives, and at least how much they have. Its text says both, so any survivor can hold
 * a later survey against it, even after a crash.
 *
 * @param survivors as {@link Survey#plan}
 * @param reach the sum of the snapshots of each shard's newest copy
 */
record Plan(long survivors, long reach) {
    private static final int SURVIVOR_DIGITS = 8;

    /** Any other text gives a plan that no survey fulfils. */
    static Plan parse(String text) {
        return text.matches("[0-9a-f]{9,24}")
                ? new Plan(
                        Long.parseLong(text.substring(0, SURVIVOR_DIGITS), 16),
                        Long.parseUnsignedLong(text.substring(SURVIVOR_DIGITS), 16))
                : new Plan(0, 0);
    }

    static Plan of(Survey survey) {
        return new Plan(
                survey.plan(),
                IntStream.range(0, Shards.COUNT).mapToLong(survey::reach).sum());
    }

    boolean fulfils(Plan confirmed) {
        return survivors == confirmed.survivors && survivors != 0 && reach >= confirmed.reach;
    }

    String text() {
        return Long.toHexString(survivors) + Long.toHexString(reach);
    }
}

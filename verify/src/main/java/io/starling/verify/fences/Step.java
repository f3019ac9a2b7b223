package io.starling.verify.fences;

import java.util.OptionalLong;

/**
 * A write that changed an object, or may have.
 *
 * @param report the object's newest report or removal after it
 * @param snapshot the first that may have applied it
 * @param until the last snapshot that may have applied it
 * @param <S> as in {@link Edition}
 */
public record Step<S>(S state, Report report, long snapshot, long until, boolean certain, Expiry expiry) {
    /** The {@code until} of a write that may have applied at any later snapshot. */
    public static final long ANY_TIME = Long.MAX_VALUE - 1;

    /** What an event tells of a report. */
    public record Report(long epoch, long seq, boolean removal, int lonE7, int latE7, OptionalLong fixTime) {}

    /**
     * The snapshots between which a report expires.
     *
     * @param leftBy a write from this snapshot on comes after the leaves of that expiry. Downtime puts it off.
     */
    public record Expiry(long earliest, long latest, long leftBy) {
        public static Expiry notBefore(long snapshot) {
            return new Expiry(snapshot, Long.MAX_VALUE, Long.MAX_VALUE);
        }

        boolean allows(boolean present, long snapshot) {
            return present ? snapshot < latest : snapshot >= earliest;
        }
    }
}

package io.starling.verify.fences;

import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A fence from one put or delete until the next.
 *
 * @param snapshot the one that applied it, before that snapshot's writes
 * @param <S> what the caller knows of an object's place and labels
 */
public record Edition<S>(long snapshot, Function<S, Side> side, Predicate<S> filter) {
    /** Where an object is. */
    public enum Side {
        INSIDE,
        OUTSIDE,
        /** So near a circle's edge that either is right. */
        EITHER;

        private static final double PRECISION_METERS = 0.001;

        public static Side of(boolean inside) {
            return inside ? INSIDE : OUTSIDE;
        }

        public static Side ofCircle(double radiusMeters, double fromCentreMeters) {
            return Math.abs(fromCentreMeters - radiusMeters) <= PRECISION_METERS
                    ? EITHER
                    : of(fromCentreMeters < radiusMeters);
        }

        boolean allows(boolean inside) {
            return this != of(!inside);
        }
    }

    public static <S> Edition<S> deleted(long snapshot) {
        return new Edition<>(snapshot, state -> Side.OUTSIDE, state -> false);
    }
}

package io.starling.bench.plan;

/** A stretch of a run, in seconds from the start of its warm-up. */
public record Stretch(double from, double until) {
    /** A time that no run reaches. */
    public static final double NEVER = 1e6;

    public static final Stretch ALWAYS = new Stretch(-NEVER, NEVER);

    public boolean holds(double time) {
        return time >= from && time < until;
    }

    @Override
    public String toString() {
        return (from <= -NEVER ? "" : " from %.1f s".formatted(from))
                + (until >= NEVER ? "" : " until %.1f s".formatted(until));
    }
}

package io.starling.cluster.writes;

/** Evenly spaced places in a list. */
record Sample(int first, int stride) {
    static final Sample ALL = new Sample(0, 1);

    /** At most {@code wanted} of {@code count}. Successive turns pick all of them in time. */
    static Sample of(int wanted, int count, int turn) {
        int stride = Math.max(1, (count + wanted - 1) / wanted);
        return new Sample(Math.floorMod(turn, stride), stride);
    }

    boolean has(int index) {
        return index % stride == first;
    }
}

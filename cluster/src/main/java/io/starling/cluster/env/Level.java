package io.starling.cluster.env;

import io.starling.model.Invariant;
import java.util.function.IntConsumer;

/**
 * The level at which a node speaks, writes and stores. A release knows its own level and the one before, and keeps to the
 * older until its cluster has committed the newer. So neighbouring releases run together. Any thread may use it.
 */
public final class Level {
    /** Earlier releases have only formats, and share a cluster with no other. */
    public static final int FIVE = 5;

    /** Of release 0.7.0. */
    public static final int SIX = 6;

    /** Of release 0.8.0. */
    public static final int SEVEN = 7;

    private static final int NEWEST = SEVEN;

    private final String release;
    private final int newest;
    private final IntConsumer store;
    private volatile int current;

    /** @param store makes a level durable, and so closes the node's folder to the releases before it */
    public Level(String release, int newest, int current, IntConsumer store) {
        this.release = release;
        this.newest = newest;
        this.current = current;
        this.store = store;
    }

    /** For a node that has no folder to mark. It could not remember a rise, so it is at the newest level already. */
    public static Level unstored() {
        return new Level("", NEWEST, NEWEST, level -> {});
    }

    /** The newest level that this code knows. */
    public static int ofThisRelease() {
        return NEWEST;
    }

    /** The oldest level at which a release runs, given its newest. */
    public static int oldestOf(int newest) {
        return Math.max(FIVE, newest - 1);
    }

    /** Whether a release with this newest level can run at the other. */
    public static boolean runsAt(int newest, int level) {
        return oldestOf(newest) <= level && level <= newest;
    }

    /** Whether two releases, given by their newest levels, have a level in common. */
    public static boolean areNeighbours(int one, int other) {
        return runsAt(Math.max(one, other), Math.min(one, other));
    }

    public String release() {
        return release;
    }

    public int newest() {
        return newest;
    }

    /** It only rises. */
    public int current() {
        return current;
    }

    /** Takes a level that the cluster has committed. It is durable on return, and stops a node that does not know it. */
    public void raiseTo(int level) {
        if (level > current) {
            checkRunsAt(level);
            store(level);
        }
    }

    public void checkRunsAt(int level) {
        Invariant.check(
                runsAt(newest, level),
                "The cluster is at level %d, and release %s runs at levels %d to %d. Start this node on the release that"
                        + " the others run.",
                level,
                release,
                oldestOf(newest),
                newest);
    }

    private synchronized void store(int level) {
        if (level > current) {
            store.accept(level);
            current = level;
        }
    }
}

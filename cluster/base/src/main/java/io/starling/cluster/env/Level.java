package io.starling.cluster.env;

import io.starling.model.Invariant;
import java.util.function.IntConsumer;

/**
 * The level at which a node speaks, writes and stores. A release knows its own level and the one before, and keeps to the
 * older until its cluster has committed the newer. So neighbouring releases run together. Any thread may use it.
 *
 * <p>A new folder, or one of a cluster that has skipped a release, is below both. Its node {@linkplain #isAwaited awaits}
 * a level, and serves nobody until then.
 */
public final class Level {
    /** The first level, of release 0.6.0. A new folder has it, so that any release with levels can take that over. */
    public static final int FIVE = 5;

    /** Of release 0.7.0. */
    public static final int SIX = 6;

    /** Of release 0.8.0. */
    public static final int SEVEN = 7;

    /** Of release 0.9.0. */
    public static final int EIGHT = 8;

    private static final int NEWEST = EIGHT;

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

    /** Whether the node has yet to get a level at which its release runs. */
    public boolean isAwaited() {
        return isOutdated(current);
    }

    /** Whether this release reads the data of that level, but no longer runs at it. */
    public boolean isOutdated(int level) {
        return level < oldestOf(newest);
    }

    /** The level at which its cluster goes on. An outdated one has no release to go back to, so it takes the newest. */
    public int onward() {
        int level = current;
        return isOutdated(level) ? newest : level;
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
                        + " the others run%s.",
                level,
                release,
                oldestOf(newest),
                newest,
                isOutdated(level) ? ", or stop all nodes and start them on this one" : "");
    }

    private synchronized void store(int level) {
        if (level > current) {
            store.accept(level);
            current = level;
        }
    }
}

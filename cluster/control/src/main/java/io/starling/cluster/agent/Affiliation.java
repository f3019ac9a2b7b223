package io.starling.cluster.agent;

import static io.starling.model.Invariant.check;

import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.Notes;
import io.starling.cluster.rescue.RescueFiles;
import io.starling.model.ClusterId;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Which cluster a node belongs to. Three things can say so: its folder, its operator, and a note outside the folder,
 * which outlives a folder that is emptied or swapped. The operator overrules the note, and nothing overrules the folder.
 */
final class Affiliation {
    /** The id is in the name of an empty file, which cannot be torn. */
    private static final String PREFIX = "cluster-";

    private final Disk disk;
    private final Notes notes;
    private final long named;
    private final long noted;
    private final List<Long> former;
    private long stored;

    /**
     * Changes nothing. Fails if the folder is of another cluster than the one that is meant, or if no later start could tell.
     *
     * @param named by the operator, or 0
     */
    Affiliation(Disk disk, Notes notes, long named) {
        this.disk = disk;
        this.notes = notes;
        stored = storedOn(disk);
        noted = notes.read(noteName()).orElse(0);
        // A survivor's flags and its note may still name the cluster as it was before a recovery.
        former = new RescueFiles(disk).formerIds();
        this.named = former.contains(named) ? stored : named;

        check(
                stored == 0 || named == 0 || stored == this.named,
                "This node's folder has the data of cluster %s, but its --cluster-id is %s. Give it its own folder, or"
                        + " an empty one.",
                ClusterId.text(stored),
                ClusterId.text(named));
        check(
                stored == 0 || named != 0 || noted == 0 || stored == noted || former.contains(noted),
                "This node's folder has the data of cluster %1$s, but the node last ran in cluster %2$s. Give it that"
                        + " one's folder, or an empty one. If you mean this folder, start it with --cluster-id %1$s,"
                        + " or delete %3$s.",
                ClusterId.text(stored),
                ClusterId.text(noted),
                notes.place(noteName()));
        if (named == 0 && noted == 0) {
            Optional<String> obstacle = notes.obstacle();
            check(
                    obstacle.isEmpty(),
                    "This node cannot note which cluster it belongs to, and could not restart without that. %s. Set"
                            + " XDG_STATE_HOME to a lasting folder outside the data folder, or give --cluster-id.",
                    obstacle.orElse(""));
        }
    }

    /** Fails if only the folder says whose node this is. Below level 7 it may be of a release that needed no note. */
    void checkVouchedFor(int level) {
        check(
                level < Level.SEVEN || named != 0 || noted != 0,
                "This node's folder has the data of cluster %1$s, but the node has no note that it ran there, so the folder"
                        + " may be of an earlier cluster. If that is the id which `starling init` or `recover` printed,"
                        + " start the node with --cluster-id %1$s. To keep the note %2$s, set XDG_STATE_HOME to a lasting folder.",
                ClusterId.text(stored),
                notes.place(noteName()));
    }

    boolean isRecovered() {
        return !former.isEmpty();
    }

    /** 0 if the folder has no cluster's data. */
    static long storedOn(Disk disk) {
        return disk.list().stream()
                .filter(name -> name.startsWith(PREFIX))
                .mapToLong(name -> Long.parseUnsignedLong(name.substring(PREFIX.length()), 16))
                .findFirst()
                .orElse(0);
    }

    /** Gives the folder to the cluster that its own was recovered as, in one step. */
    static void succeed(Disk disk, long successor) {
        disk.rename(PREFIX + ClusterId.text(storedOn(disk)), PREFIX + ClusterId.text(successor));
    }

    /** The only cluster that the node may talk to, or 0 if it may join any. */
    long own() {
        return stored != 0 ? stored : named;
    }

    /** The cluster whose data the folder has, or 0. */
    long stored() {
        return stored;
    }

    /** The cluster in which the node ran before this start, or 0. */
    long noted() {
        return noted;
    }

    /** A volume that was not mounted looks just like a disk that was replaced, so the log tells of it. */
    void joinEmpty(long cluster) {
        if (noted == cluster) {
            LoggerFactory.getLogger(Affiliation.class)
                    .warn("This node has run in its cluster before, but its folder is empty, so the others refill it."
                            + " Unless you have emptied it, check that its volume is mounted.");
        } else {
            LoggerFactory.getLogger(Affiliation.class)
                    .info("This node joins cluster {} with an empty folder.", ClusterId.text(cluster));
        }
        join(cluster);
    }

    /** Is durable on return. */
    void join(long cluster) {
        if (noted != cluster) {
            notes.write(noteName(), cluster); // First, since a folder that is ahead of its note is refused.
        }
        if (stored == 0) {
            disk.open(PREFIX + ClusterId.text(cluster)).close();
            stored = cluster;
        }
    }

    private String noteName() {
        return PREFIX + notes.owner();
    }
}

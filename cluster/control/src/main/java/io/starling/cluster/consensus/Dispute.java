package io.starling.cluster.consensus;

import static io.starling.model.Invariant.check;

import io.starling.cluster.env.Disk;
import io.starling.cluster.wire.RaftIdentity;
import io.starling.cluster.wire.Standing;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Two clusters were founded on the same seeds. The seeds' folders are of one, and the other runs elsewhere and calls
 * them. Nodes that were given no cluster's id cannot tell which is meant, so the seeds' cluster stops until they are told.
 */
final class Dispute {
    /** Keeps the node from serving after a restart, when the other cluster may be out of reach. */
    private static final String MARK = "second-cluster";

    private static final int FAREWELLS = 10;
    private static final long FAREWELL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private Dispute() {}

    /**
     * A stray node of a cluster that no longer runs is no reason to stop. Nor is a cluster that rests on its founders'
     * seats: that one is on the seeds itself.
     */
    static boolean isRaisedBy(Standing heard, RaftIdentity own) {
        return isFounder(own)
                && heard.hasSettled()
                && !Rosters.isMajority(
                        heard.getFounders().getVotersList(), heard.getSettled().getRoster())
                && Rosters.voterNames(own.getFounders()).equals(Rosters.voterNames(heard.getFounders()));
    }

    /** Of a group that {@code init} made. One that was recovered is the one that its operator means. */
    static boolean isFounder(RaftIdentity own) {
        return own.getFounder()
                || (!own.getRecovered()
                        && own.getFounders().getVotersList().stream().anyMatch(seat -> seat.getId() == own.getSeat()));
    }

    /** Stops the node once it has told the other voters, of which some may be no seeds. Its data stays as it is. */
    static void stop(Local local, Set<String> otherVoters, String witness) {
        local.env.disk().open(MARK).close();
        Standing.Builder news = Standing.newBuilder().setGroup(local.group()).setDisputedBy(witness);
        int times = otherVoters.isEmpty() ? 0 : FAREWELLS;
        for (int time = 0; time < times; time++) {
            local.env.schedule(time * FAREWELL_NANOS, () -> local.send(otherVoters, news));
        }
        local.env.schedule(times * FAREWELL_NANOS, () -> checkNone(local.env.disk(), witness));
    }

    /** @param witness says who has shown the dispute */
    static void checkNone(Disk disk, String witness) {
        check(
                !disk.list().contains(MARK),
                "Two clusters were founded on this node's seeds. Its folder is of one, and %s leads the other. If the other"
                        + " has your data, empty the data folder of every node of this one. To run this one, start its"
                        + " nodes with --cluster-id and the ID in the name of their file agent/cluster-ID.",
                witness);
    }
}

package io.starling.cluster.consensus;

import com.google.protobuf.ByteString;
import io.starling.cluster.wire.Claim;
import io.starling.cluster.wire.ConsensusMessage;
import io.starling.cluster.wire.Seat;
import io.starling.cluster.wire.Standing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One node's part in the Raft group. It runs on the sequencer's actor, and calls its {@link Machine} there. */
public interface Consensus extends Lead {
    void onMessage(String fromNode, ConsensusMessage message);

    /** Hears of a node whose data belongs to another cluster. Its group is never joined. */
    void onForeign(String fromNode, Standing heard);

    /** Any thread may ask. */
    Log log();

    /** All that this node's log holds, committed or not. */
    StoredLog stored();

    /** The node that seems to lead, which is a hint and no proof. A voter names a new leader at its first message. */
    @Nullable
    String leader();

    /** Prepares for the end of the process. It never calls back if most voters are out of reach. */
    void leave(Runnable done);

    /** How many of so many voters must answer one that has restarted without {@link #leave}, itself included. */
    static int neededForRestart(int voters) {
        // The newest roster may be uncommitted, so this also meets the majorities of those with one voter more or less.
        return Math.min(voters, voters / 2 + 2);
    }

    /** The machine's image as of some entry, which may be empty, and the proposals after it. */
    record StoredLog(Seat seat, Claim end, ByteString image, List<ByteString> entries) {}

    /** What this node's log shows. */
    enum Log {
        /** No sign of any group. */
        BLANK,
        /** Nothing, since its first record is damaged. */
        DAMAGED,
        OF_A_GROUP
    }

    /** The replicated state. */
    interface Machine {
        /** An entry of this term comes from the present leader. Any other may be arbitrarily old. */
        void apply(ByteString entry, boolean ofThisTerm);

        ByteString image();

        /** Replaces the state. An empty image is the state before the first entry. */
        void restore(ByteString image);

        /** This node has begun to lead and has applied every earlier entry, or it has stopped leading. */
        void onLeading(boolean leading);

        /** Whether a leader may take this step on its way to the wanted voters. It looks for another order if not. */
        default boolean allowsVoters(List<String> voters, List<String> next) {
            return true;
        }
    }
}

package io.starling.cluster.consensus;

import com.google.protobuf.ByteString;
import java.util.List;

/** What the node that leads asks of the Raft group. */
public interface Lead {
    /** Appends an entry if this node leads. The entry may be lost: only {@link Consensus.Machine#apply} tells that it was not. */
    void propose(ByteString entry);

    /** The nodes that vote, as far as this node knows. */
    List<String> voters();

    /** On the leader: the voters that are not up to date, and the nodes that are about to get or lose a vote. */
    List<String> laggingVoters();

    /**
     * On the leader, moves the voters towards these nodes, one safe step at a time. It may be called often. A leader
     * that is not among them hands over first.
     */
    void steerTo(List<String> wanted);

    /** On the leader, passes the lead to this voter. Nothing happens unless that voter is up to date. */
    void handOver(String toNode);

    /** On the leader, tells a new member how far the log has come. It remembers that, which dates its folder. */
    void introduceTo(String node);
}

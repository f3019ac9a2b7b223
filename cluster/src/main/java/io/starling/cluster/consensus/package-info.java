/**
 * Owns the Raft group that replicates the sequencer's state. Uses {@code env}, {@code storage} and MicroRaft.
 *
 * <p>{@link io.starling.cluster.consensus.RaftConsensus} decides whether this node has a seat and may use it. Raft
 * assumes that disks remember, so a restarted node first passes a {@code Recovery}. Only then does a {@code
 * RaftMember} run the library, whose roster a {@code Steering} changes while the node leads.
 */
@NullMarked
package io.starling.cluster.consensus;

import org.jspecify.annotations.NullMarked;

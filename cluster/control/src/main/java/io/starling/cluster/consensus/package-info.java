/**
 * Owns the Raft group that replicates the sequencer's state. Uses {@code env} and {@code storage}.
 *
 * <p>{@link io.starling.cluster.consensus.RaftConsensus} decides whether this node has a seat and may use it. Raft
 * assumes that disks remember, so a restarted node first passes a {@code Recovery}. Only then does a {@code
 * RaftMember} run Raft, as in Ongaro's dissertation: an {@code Election} with pre-votes, and on the leader a {@code
 * Replication} of the log and a {@code Steering} of the roster, one seat at a time.
 */
@NullMarked
package io.starling.cluster.consensus;

import org.jspecify.annotations.NullMarked;

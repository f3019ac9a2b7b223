/** Owns the Raft group that replicates the sequencer's state. */
@NullMarked
package io.starling.cluster.consensus;

import org.jspecify.annotations.NullMarked;

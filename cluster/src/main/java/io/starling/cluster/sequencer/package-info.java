/** Owns the cluster's replicated state, and on the leader makes the cuts and decides who does what. It never sees an update. */
@NullMarked
package io.starling.cluster.sequencer;

import org.jspecify.annotations.NullMarked;

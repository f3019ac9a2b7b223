/** What the sequencer's Raft log has decided, and how an entry changes it. No clock, network or disk. */
@NullMarked
package io.starling.cluster.state;

import org.jspecify.annotations.NullMarked;

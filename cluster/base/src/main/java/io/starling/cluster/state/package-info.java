/**
 * What the sequencer's Raft log has decided, and how an entry changes it. No clock, network or disk.
 *
 * <p>Its messages are stored, so a field may be added but never given another meaning.
 */
@NullMarked
package io.starling.cluster.state;

import org.jspecify.annotations.NullMarked;

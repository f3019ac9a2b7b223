/**
 * Makes the cuts, and owns their safety: what is committed, and up to when results are fresh. It hears only from ledger
 * nodes and gateways, so its work does not grow with the cluster. Who does what is the manager's business.
 *
 * <p>It uses {@code consensus} and {@code state}, and never sees a write. One cut is under way at a time. It keeps 3,000
 * cuts at most for ledger nodes that are away, and then waits for them.
 */
@NullMarked
package io.starling.cluster.sequencer;

import org.jspecify.annotations.NullMarked;

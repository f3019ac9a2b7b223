/**
 * Makes the cuts, and owns their safety: what is committed, and up to when results are fresh. It hears only from ledger
 * nodes and gateways, so its work does not grow with the cluster. Who does what is the manager's business.
 */
@NullMarked
package io.starling.cluster.sequencer;

import org.jspecify.annotations.NullMarked;

/** Bundles the feeds and results of all the nodes on one machine, so that a ledger node or gateway sends one message to each machine for each cut. */
@NullMarked
package io.starling.cluster.relay;

import org.jspecify.annotations.NullMarked;

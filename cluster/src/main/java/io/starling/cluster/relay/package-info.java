/**
 * Carries the feeds, orders and results of a large cluster through relays, so that for each cut a ledger node or gateway
 * exchanges one message with each group of region hosts, and a host one with its relay. Keeps no state that matters.
 */
@NullMarked
package io.starling.cluster.relay;

import org.jspecify.annotations.NullMarked;

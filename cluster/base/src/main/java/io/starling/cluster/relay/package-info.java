/**
 * Carries the feeds, orders and results of a large cluster through relays, so that for each cut a ledger node or gateway
 * exchanges one message with each relay, and a host one with its own. Keeps no state that matters.
 *
 * <p>A parcel waits 50 ms at most for its round to begin and as long for it to end, and a bundle leaves once it has 1 MB. A change of relay may lose messages, but
 * never repeats or reorders any.
 */
@NullMarked
package io.starling.cluster.relay;

import org.jspecify.annotations.NullMarked;

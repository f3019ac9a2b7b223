/**
 * Owns the rule that results are stale unless every node that can be heard has proved that no live write is missing.
 *
 * <p>Each live write has a ticket in its node's {@link io.starling.cluster.tickets.TicketBook} until it has applied there,
 * the {@link io.starling.cluster.tickets.Sieve} has found it in the ledger, or nobody has tried it for 10 s. A node keeps
 * giving its <i>word</i> on the age of its oldest ticket: in its beats, or else by its
 * {@link io.starling.cluster.tickets.Herald} and any {@link io.starling.cluster.tickets.Witness}. The leader's
 * {@link io.starling.cluster.tickets.Speakers} make of all words one time for each space, up to which a cut is
 * <i>clear</i>. That time ages by itself, so whatever fails on the way makes results stale.
 *
 * <p>A gateway's {@link io.starling.cluster.tickets.LateWrites} tell all gateways where its failed writes could change results, so
 * that only those need be stale.
 */
@NullMarked
package io.starling.cluster.tickets;

import org.jspecify.annotations.NullMarked;

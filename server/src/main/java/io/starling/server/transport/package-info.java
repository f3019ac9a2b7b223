/**
 * Carries messages between nodes. It knows no actor and no protocol, and starts no thread but for looking up names.
 *
 * <p>An endpoint is one event loop's end of the network, and is known by the first slot that it serves. Each has its own
 * one-way connection to each other that it sends to. So no bulk transfer can queue ahead of a heartbeat, whose actors
 * have loops of their own. A connection carries, in this order:
 *
 * <ol>
 *   <li>a {@code Preface} in the clear, by which the listener hands the socket to the receiving loop;
 *   <li>the TLS handshake, if the cluster uses TLS;
 *   <li>a {@code Hello} frame, and in reply one frame that is empty or else gives the reason for a refusal;
 *   <li>one frame for each message, whole or in pieces, and now and then an ask, which gets a receipt.
 * </ol>
 *
 * <p>A busy loop lets others carry some of its connections, and still decides everything about them: see {@code Lodger}.
 *
 * <p>Order survives a reconnect, because a receiver closes a sender's old connection before it welcomes the new one, and
 * a sender sends no message until it is welcomed. A message has 64 MiB at most. The package {@code cluster.links}
 * decides what leaves when.
 */
@NullMarked
package io.starling.server.transport;

import org.jspecify.annotations.NullMarked;

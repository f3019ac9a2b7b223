/**
 * Carries messages between actors on different nodes.
 *
 * <p>Each sender has its own one-way connection to each receiver, and each end runs on its actor's thread. So a message
 * changes threads only by crossing the socket, a busy actor slows only its own senders, and no bulk transfer can queue
 * ahead of a heartbeat. A connection carries, in this order:
 *
 * <ol>
 *   <li>a {@code Preface} in the clear, by which the listener hands the socket to the receiver's thread;
 *   <li>the TLS handshake, if the cluster uses TLS;
 *   <li>a {@code Hello} frame, and in reply one frame that is empty or else gives the reason for a refusal;
 *   <li>one frame for each message.
 * </ol>
 *
 * <p>Order survives a reconnect, because a receiver closes a sender's old connection before it welcomes the new one, and
 * a sender sends no message until it is welcomed.
 */
@NullMarked
package io.starling.server.transport;

import org.jspecify.annotations.NullMarked;

/**
 * Owns the public port's event loops and sockets, and knows how long writes may have waited in them.
 *
 * <p>The kernel does not say when bytes arrived, so they count from when their socket was last known to be empty. A
 * loop's poll shows that for all its sockets at once. What a poll leaves over is a {@link Backlog}, with a time of its
 * own: a socket that was not read to its end, a connection on its way to its loop, or a body on its way to the gateway.
 */
@NullMarked
package io.starling.server.api.intake;

import org.jspecify.annotations.NullMarked;

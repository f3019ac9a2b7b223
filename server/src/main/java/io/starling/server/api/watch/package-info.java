/**
 * Standing queries as JSON Lines, over HTTP or a WebSocket: from lines to operations, and from frames back to lines. The
 * gateway's thread only copies frames here. One round at a time touches a stream's results, on whichever thread.
 */
@NullMarked
package io.starling.server.api.watch;

import org.jspecify.annotations.NullMarked;

/** Standing queries as JSON Lines, over HTTP or a WebSocket: from lines to operations, and from frames back to lines. */
@NullMarked
package io.starling.server.api.watch;

import org.jspecify.annotations.NullMarked;

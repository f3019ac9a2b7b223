/**
 * One HTTP request and its response: the lane on which it is served, its body as it comes, and its lines as they go. It knows
 * no route, and counts all that it holds against the callers' memory. Only a worker ever waits for a client.
 */
@NullMarked
package io.starling.server.api.exchange;

import org.jspecify.annotations.NullMarked;

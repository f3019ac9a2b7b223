/**
 * The Java client. Start at {@link io.starling.client.StarlingClient}.
 *
 * <p>It owns its connections and threads, and uses only the public messages. Three parts work apart, each on its own
 * event loop and connections, so that a backlog in one delays no other: {@code Directory} and {@code Calls} (finding
 * gateways, one-shot calls), {@code Writer}, and one or more {@code Watcher}s. Each is a single-threaded state machine.
 */
@NullMarked
package io.starling.client;

import org.jspecify.annotations.NullMarked;

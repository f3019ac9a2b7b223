/**
 * Owns {@code recover}, which makes a new cluster of the nodes that have outlived their majority. Uses {@code consensus},
 * {@code ledger} and {@code state}, and runs on the agent's actor.
 *
 * <p>A {@code RescueCall} takes the survivors through its stages, and draws a succession from their {@code Survey}. Each
 * node's {@code Rescue} stores that, and restarts the node. The new cluster has another id, so nothing of the old one
 * reaches it: no message, handle or cursor.
 */
@NullMarked
package io.starling.cluster.rescue;

import org.jspecify.annotations.NullMarked;

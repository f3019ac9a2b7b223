/**
 * Runs actors on threads: the real Platform and Env. It knows the actors only by their slots.
 *
 * <p>The stages of a round share one loop, and an actor leaves it for a thread of its own while it would hold up the
 * others. Such an actor has 64 MiB of messages waiting at most, and past that those from other nodes are dropped.
 */
@NullMarked
package io.starling.server.runtime;

import org.jspecify.annotations.NullMarked;

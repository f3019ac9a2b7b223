/**
 * Whole clusters in a {@link io.starling.cluster.sim.World}, with clients on their ports, seeded faults, and an oracle
 * that knows only what the clients sent and got. {@code docs/testing.md} says how to run it.
 */
@NullMarked
package io.starling.cluster.simulation;

import org.jspecify.annotations.NullMarked;

/** A seeded, single-threaded stand-in for machines, networks and disks, on which the real actors run. */
@NullMarked
package io.starling.cluster.sim;

import org.jspecify.annotations.NullMarked;

/** Owns how full the nodes' heaps are with what writes and queries bring, and how much more they may bring. No clock or I/O. */
@NullMarked
package io.starling.cluster.memory;

import org.jspecify.annotations.NullMarked;

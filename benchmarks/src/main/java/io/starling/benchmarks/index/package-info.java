/** Plays the bench's city against the index alone, on one thread. It stands in for the feed and the gateways. */
@NullMarked
package io.starling.benchmarks.index;

import org.jspecify.annotations.NullMarked;

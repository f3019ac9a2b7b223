/** The towns of a load, their roads, and routes along them. No clock or threads. */
@NullMarked
package io.starling.bench.roads;

import org.jspecify.annotations.NullMarked;

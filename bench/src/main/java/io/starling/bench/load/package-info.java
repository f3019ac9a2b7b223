/** Plays a city against a cluster through the client library, on time. Owns the bench's threads and clock. */
@NullMarked
package io.starling.bench.load;

import org.jspecify.annotations.NullMarked;

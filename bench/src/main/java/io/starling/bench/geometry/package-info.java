/** The bench's own geometry on the globe. Shares no code with the server's. */
@NullMarked
package io.starling.bench.geometry;

import org.jspecify.annotations.NullMarked;

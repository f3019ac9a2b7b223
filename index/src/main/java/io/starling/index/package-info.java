/** Owns the cells and standing queries of one region. Uses the model and the road maps. No clock, I/O or threads. */
@NullMarked
package io.starling.index;

import org.jspecify.annotations.NullMarked;

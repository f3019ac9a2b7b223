/** Decides which subsets of the objects get grids of their own, and builds and drops those grids. */
@NullMarked
package io.starling.index.selections;

import org.jspecify.annotations.NullMarked;

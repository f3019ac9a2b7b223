/** Owns the grids of cells: which objects are in each cell, and which queries cover it. */
@NullMarked
package io.starling.index.cells;

import org.jspecify.annotations.NullMarked;

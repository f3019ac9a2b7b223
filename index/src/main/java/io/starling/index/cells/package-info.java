/**
 * Owns the grids of cells: which objects are in each cell, and which queries cover it. Reads {@code objects}, and knows a
 * query only by its ticket and its zone.
 */
@NullMarked
package io.starling.index.cells;

import org.jspecify.annotations.NullMarked;

/**
 * Decides which subsets of the objects get grids of their own, and builds and drops those grids. Changes {@code cells},
 * reads {@code objects}, and knows a query only by its filter and its look-ahead.
 */
@NullMarked
package io.starling.index.selections;

import org.jspecify.annotations.NullMarked;

/** Takes each changed object through its grids, and finds the queries that it may affect. */
@NullMarked
package io.starling.index.matching;

import org.jspecify.annotations.NullMarked;

/**
 * Takes each changed object through its grids, and finds the queries that it may affect. Moves objects between
 * {@code cells}, and knows a query only by its ticket.
 */
@NullMarked
package io.starling.index.matching;

import org.jspecify.annotations.NullMarked;

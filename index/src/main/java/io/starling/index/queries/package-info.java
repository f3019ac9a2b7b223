/**
 * Owns the standing queries: their first results, and their upkeep at each settle. Drives all the other packages of the
 * index. It prices its work by counting, and has no clock.
 */
@NullMarked
package io.starling.index.queries;

import org.jspecify.annotations.NullMarked;

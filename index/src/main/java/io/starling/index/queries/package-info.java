/** Owns the standing queries: their first results, and their upkeep at each settle. */
@NullMarked
package io.starling.index.queries;

import org.jspecify.annotations.NullMarked;

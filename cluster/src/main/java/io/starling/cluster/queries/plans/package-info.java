/**
 * Owns the plans, which turn the regions' partial results into exact ones. It places their parts, moves them when a
 * host fails or the map changes, and gives each result to its readers. It knows nothing of streams.
 */
@NullMarked
package io.starling.cluster.queries.plans;

import org.jspecify.annotations.NullMarked;

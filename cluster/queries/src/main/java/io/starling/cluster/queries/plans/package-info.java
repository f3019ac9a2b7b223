/**
 * Owns the plans, which turn the regions' partial results into exact ones. It places their parts, moves them when a
 * host fails or the map changes, and gives each result to its reader. It knows nothing of streams, and never decodes a
 * member. The work for a result stores no reference in an old object, and a late host must never add to it.
 */
@NullMarked
package io.starling.cluster.queries.plans;

import org.jspecify.annotations.NullMarked;

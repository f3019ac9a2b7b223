/**
 * Follows objects by id at the ledger's copies, and tells of their changes snapshot by snapshot. It knows nothing of
 * queries, streams or regions.
 */
@NullMarked
package io.starling.cluster.follows;

import org.jspecify.annotations.NullMarked;

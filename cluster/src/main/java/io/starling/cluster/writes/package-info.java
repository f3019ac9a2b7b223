/** Owns a gateway's side of the ledger: admission, routing and outcomes of writes, lookups and exports. */
@NullMarked
package io.starling.cluster.writes;

import org.jspecify.annotations.NullMarked;

/**
 * Owns a gateway's side of the ledger: admission, batches and outcomes of writes, lookups and exports. Requests are
 * admitted and packed on their callers' threads, and all else runs on the actor's. It knows the form of rows, but
 * touches no table and no disk. {@link io.starling.cluster.writes.Admission} bounds all that it holds.
 */
@NullMarked
package io.starling.cluster.writes;

import org.jspecify.annotations.NullMarked;

/**
 * Owns a gateway's lookups of single objects and its exports. Both wait for a read barrier, and then ask the ledger's
 * copies. They run on the thread of {@link io.starling.cluster.writes.WriteRouter}, which gets the cuts.
 */
@NullMarked
package io.starling.cluster.reads;

import org.jspecify.annotations.NullMarked;

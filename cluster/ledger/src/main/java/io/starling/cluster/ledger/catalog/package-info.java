/** Owns what is the same for all of a node's shards: the fences, and the cursors of forwarders. No clock, I/O or threads. */
@NullMarked
package io.starling.cluster.ledger.catalog;

import org.jspecify.annotations.NullMarked;

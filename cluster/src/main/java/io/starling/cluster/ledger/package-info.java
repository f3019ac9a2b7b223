/** Owns a node's copies of the shards: their logs, replication, checkpoints and recovery. Uses {@code env} for all I/O. */
@NullMarked
package io.starling.cluster.ledger;

import org.jspecify.annotations.NullMarked;

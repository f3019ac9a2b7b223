/**
 * Owns a node's copies of the shards: their log, steps, checkpoints and repair. It decides nothing about what is
 * committed, and knows regions only through {@code ShardWatcher}. All I/O goes through {@code env}, and all that
 * blocks runs on its lanes. Its backlog takes an eighth of the heap at most.
 */
@NullMarked
package io.starling.cluster.ledger;

import org.jspecify.annotations.NullMarked;

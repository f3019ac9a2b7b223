/** Owns one shard's objects, and what each write means. Deterministic: no clock, I/O or threads. */
@NullMarked
package io.starling.cluster.ledger.table;

import org.jspecify.annotations.NullMarked;

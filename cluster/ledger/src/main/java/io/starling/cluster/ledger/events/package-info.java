/** Owns the events that a node's copies have made: their files, their readers and their repair. */
@NullMarked
package io.starling.cluster.ledger.events;

import org.jspecify.annotations.NullMarked;

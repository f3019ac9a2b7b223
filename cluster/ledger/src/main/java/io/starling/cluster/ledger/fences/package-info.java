/** Owns one table's visits, and turns the changes of its objects into events. All of it follows from the log. No clock, I/O or threads. */
@NullMarked
package io.starling.cluster.ledger.fences;

import org.jspecify.annotations.NullMarked;

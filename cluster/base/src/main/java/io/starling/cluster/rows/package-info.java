/** Owns the packed form in which writes travel and are logged, and the shard of an id. No clock, I/O or threads. */
@NullMarked
package io.starling.cluster.rows;

import org.jspecify.annotations.NullMarked;

/**
 * Owns one thread's regions, and the parts of queries that gateways install in them. Takes objects from {@code feed}
 * and keeps them in the index.
 */
@NullMarked
package io.starling.cluster.region;

import org.jspecify.annotations.NullMarked;

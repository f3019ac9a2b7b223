/**
 * Owns one node's regions, and the parts of queries that gateways install in them. Takes objects from {@code feed} and
 * keeps them in the index. One actor does all of it, and borrows more threads for a round that needs them.
 *
 * <p>Limits: one thread applies and matches a region's rows, and only its queries' turns and first results are shared.
 * Queries may take a quarter of the heap, and rows that wait for a lagging shard another. Results that wait for gateways
 * may take an eighth, beyond which the latest loses its session.
 */
@NullMarked
package io.starling.cluster.region;

import org.jspecify.annotations.NullMarked;

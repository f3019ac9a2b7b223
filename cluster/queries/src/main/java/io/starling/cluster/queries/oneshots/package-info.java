/**
 * Owns the queries that are answered once. Each is a plan that ends with its first whole result. It knows nothing of parts
 * or hosts, and is bounded in the count, the memory and the time of its queries.
 */
@NullMarked
package io.starling.cluster.queries.oneshots;

import org.jspecify.annotations.NullMarked;

/**
 * Owns the queries that are answered once. Each reads a plan up to its first whole result.
 */
@NullMarked
package io.starling.cluster.queries.oneshots;

import org.jspecify.annotations.NullMarked;

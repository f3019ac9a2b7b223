/**
 * A gateway's own copy of all objects that pass one filter, and the nearest queries that are answered from it. It knows
 * nothing of plans or hosts.
 */
@NullMarked
package io.starling.cluster.queries.mirrors;

import org.jspecify.annotations.NullMarked;

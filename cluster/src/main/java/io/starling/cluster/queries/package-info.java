/**
 * Owns the actor that answers a gateway's queries. Its parts depend one way: {@code streams} and {@code oneshots} read
 * {@code plans}, which run on {@code hosts}. {@code docs/gateway.md} explains them.
 */
@NullMarked
package io.starling.cluster.queries;

import org.jspecify.annotations.NullMarked;

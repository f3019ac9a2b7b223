/**
 * Batches writes, keeps each object's in order, and tries them until each has an outcome. Start at {@code Writer}. Uses
 * {@code gateways} and {@code sources}.
 */
@NullMarked
package io.starling.client.internal.writes;

import org.jspecify.annotations.NullMarked;

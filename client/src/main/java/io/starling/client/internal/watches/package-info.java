/**
 * Keeps standing queries on streams to good gateways, and their results whole and judged for freshness. Start at
 * {@code Watchers}. Uses {@code gateways}.
 */
@NullMarked
package io.starling.client.internal.watches;

import org.jspecify.annotations.NullMarked;

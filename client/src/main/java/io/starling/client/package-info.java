/**
 * The Java client. Start at {@link io.starling.client.StarlingClient}.
 *
 * <p>This package is the whole interface. What is under {@code internal} may change in any release. Three parts there work
 * apart, each a single-threaded state machine with its own event loop and connections, so that a backlog in one delays no
 * other: {@code gateways}, {@code writes} and {@code watches}.
 */
@NullMarked
package io.starling.client;

import org.jspecify.annotations.NullMarked;

/**
 * Which addresses there are, which cluster they are of and which are good, and the one-shot calls that go round the bad
 * ones. Start at {@code Directory}. Uses {@code transport}.
 */
@NullMarked
package io.starling.client.internal.gateways;

import org.jspecify.annotations.NullMarked;

/**
 * Owns a gateway's queries: it installs each in the regions that it touches, and turns their partial results into
 * exact ones. {@code docs/gateway.md} explains parts, plans and the frontier.
 */
@NullMarked
package io.starling.cluster.queries;

import org.jspecify.annotations.NullMarked;

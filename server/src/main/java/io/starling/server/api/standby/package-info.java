/**
 * Both ends of a connection that a node which stands by passes on to a gateway. It answers nothing itself, but
 * has a {@link WriteTap} keep the live writes, for which it must account if the gateway falls silent. A node's own connections
 * have a tap too, which keeps nothing until they close.
 *
 * <p>The passing node stamps the caller's bytes with the earliest time at which they may have reached its machine, on the
 * gateway's clock. It learns that clock over a {@link GatewayLink}, and for as long as one is open the gateway leaves an
 * allowance for bytes that are on their way. What comes later than that is refused.
 */
@NullMarked
package io.starling.server.api.standby;

import org.jspecify.annotations.NullMarked;

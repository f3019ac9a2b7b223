/**
 * Makes results stale while a queue of live writes is not read in time. Its reader vouches for a watermark, which a
 * gateway passes to the cutter. Each cut tells the gateways the oldest watermark, and they judge its age on their own
 * clocks. The sources are in the replicated state, so a silent one counts too. No I/O or threads.
 */
@NullMarked
package io.starling.cluster.sources;

import org.jspecify.annotations.NullMarked;

/**
 * Decides how the globe is cut into boxes, which hosts keep a copy of each, and how the copies share its queries. It
 * sees only the regions' records and the hosts' reports, and has no clock, I/O or threads.
 *
 * <p>{@link io.starling.cluster.placement.Placement} runs on the leader, and
 * {@link io.starling.cluster.placement.RegionMeter} makes a host's reports for it.
 *
 * <p>Limits: it places whole nodes, and a box's copies at most as many as there are threads. A pile of objects on one
 * spot cannot be divided. A sample has at most 32,768 places, which bounds one step to a few thousand boxes.
 */
@NullMarked
package io.starling.cluster.placement;

import org.jspecify.annotations.NullMarked;

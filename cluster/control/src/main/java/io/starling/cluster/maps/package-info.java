/**
 * Brings the road maps to every node. All of it runs within the agent, but for {@link io.starling.cluster.maps.MapPlanner} at
 * the leader, and rides on polls and heartbeats, so a cluster without maps sends nothing for it.
 *
 * <ol>
 *   <li>A gateway stores a caller's file, checks it, and repeats its <em>wish</em> in each heartbeat.
 *   <li>The leader tells the members where to fetch the file, which they do as repair traffic.
 *   <li>Once they have it, Raft commits a <em>catalog</em> with it. So no query meets a map that its hosts lack, unless one is new.
 *   <li>The cuts bring it to each gateway, whose queries go by it from their read barrier on.
 *   <li>The gateway replies once all members have that catalog, or know that theirs may be outdated.
 *   <li>A node deletes a file that has not been needed for a while, by when no query has it.
 * </ol>
 */
@NullMarked
package io.starling.cluster.maps;

import org.jspecify.annotations.NullMarked;

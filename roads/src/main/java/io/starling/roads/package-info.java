/**
 * Owns the file of a road map, and what a way on it costs, as {@code docs/roads.md} defines. Uses the model only. No clock,
 * I/O or threads, and all that decides a cost is in integers, so every node agrees.
 *
 * <p>An <em>edge</em> is a road between two junctions, and consists of straight <em>segments</em>. An <em>arc</em> is an
 * edge in one direction: twice its number, plus 1 for backwards. Searches go over arcs, so that a turn can be banned.
 */
@NullMarked
package io.starling.roads;

import org.jspecify.annotations.NullMarked;

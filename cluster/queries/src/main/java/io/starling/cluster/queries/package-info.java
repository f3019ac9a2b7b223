/**
 * Owns the actors that answer a gateway's queries, which share only its {@code limits}. The parts of each depend one way: {@code streams} and {@code oneshots} read
 * {@code plans}, which run on {@code hosts} and {@code follows}. {@code docs/queries.md} explains them.
 *
 * <p>It stores nothing on disk and changes nothing in the cluster. Callers' threads only check and prepare queries, and
 * hand them over through a mailbox. All else runs on the actor's thread, in turns of a few milliseconds.
 */
@NullMarked
package io.starling.cluster.queries;

import org.jspecify.annotations.NullMarked;

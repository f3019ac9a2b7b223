/**
 * Who the leader hears from, and so who is a member, in what health, and which links are bad.
 *
 * <p>It polls each member every 200 to 400 ms. Its verdicts take seconds, and no result waits for one.
 */
@NullMarked
package io.starling.cluster.manager.members;

import org.jspecify.annotations.NullMarked;

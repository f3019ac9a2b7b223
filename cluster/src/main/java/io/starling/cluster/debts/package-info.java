/**
 * Owns the rule that results are stale while a live write is missing from the ledger although its sender has tried.
 *
 * <p>The node that refuses a write cannot know whether a retry applies elsewhere. The ledger can. So that node keeps the
 * write as a <i>debt</i> in {@link io.starling.cluster.debts.Debts}, and the leader's
 * {@link io.starling.cluster.debts.Audit} asks the ledger whether it has been <i>paid</i>. It is the leader that asks,
 * since a node that refuses may reach nobody else. One that reaches others, but not the leader, goes through those.
 * Nothing here is stored.
 */
@NullMarked
package io.starling.cluster.debts;

import org.jspecify.annotations.NullMarked;

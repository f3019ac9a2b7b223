/**
 * Stands in for the words of {@link io.starling.cluster.tickets} while a cluster is at level 5, where any node may run 0.6.0.
 *
 * <p>Such a node hands each failed write to the leader as a <i>debt</i>, and the leader's
 * {@link io.starling.cluster.debts.Audit} asks the ledger whether it has been <i>paid</i>. A node of this release has
 * only one debt, which stands for all its overdue tickets, and those of which it cannot ask the copies itself.
 * Nothing here is stored.
 */
@NullMarked
package io.starling.cluster.debts;

import org.jspecify.annotations.NullMarked;

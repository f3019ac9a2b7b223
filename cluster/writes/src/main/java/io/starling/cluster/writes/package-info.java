/**
 * Owns a write's way from a gateway's port to the ledger, and its outcome's way back. It knows the form of rows, but touches
 * no table and no disk.
 *
 * <ol>
 *   <li>On the caller's thread, {@code Entrance} refuses a request, or lets it in and has {@code Packer} turn it into pieces
 *       of rows. {@code Admission} bounds their memory.
 *   <li>{@code RequestQueue} carries them to the actor, {@code WriteRouter}, where they wait in a {@code Lane}.
 *   <li>Once in each round, {@code Beats} has {@code GatewayLog} send what has gathered as a batch, and tells the cutter.
 *       {@code CopyLinks} takes the batch to each ledger node.
 *   <li>{@code OpenBatch} collects the ledger's outcomes, and {@code EncodedReply} lays them out for the caller.
 * </ol>
 *
 * A live request that does not get through goes to {@code FailedWrites}, which keeps its ticket, so that results are stale without it.
 */
@NullMarked
package io.starling.cluster.writes;

import org.jspecify.annotations.NullMarked;

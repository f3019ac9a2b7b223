package io.starling.cluster.port;

import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** All that a gateway offers to its public interfaces. Writes, queries, fences and maps reach one space. */
public record Ports(
        WritePort writes, QueryPort queries, AdminPort admin, FencePort fences, MapPort maps, SpacePort spaces) {
    /** As {@link FencePort#change}, unless the attempt may be meant for a former space of this name. */
    public void changeFences(List<FenceOp> ops, long seen, Stamp stamp, Consumer<List<FenceResult>> reply) {
        if (seen != 0 ? seen < writes.made() : writes.mayPrecedeSpace(stamp)) {
            var refusal = FenceResult.newBuilder()
                    .setOutcome(Outcome.REFUSED)
                    .setRetryAfterMs(1)
                    .setError(
                            "This may have been sent before its space was made. Send it again, with a new stamp or `seen`.");
            reply.accept(Collections.nCopies(ops.size(), refusal.build()));
        } else {
            fences.change(ops, seen != 0 ? seen : spaces.snapshotAt(stamp), reply);
        }
    }

    /** What a change of a map has seen. One that is stamped before its space was made has seen only the oldest version. */
    public long seenOfMaps(long own, Stamp stamp) {
        return own == 0 && stamp.sentMs() > 0 && writes.mayPrecedeSpace(stamp) ? 1 : own;
    }
}

package io.starling.cluster.simulation;

import io.starling.cluster.simulation.Violation.Promise;
import io.starling.cluster.wire.CopyDigest;
import io.starling.cluster.wire.Envelope;
import java.util.HashMap;
import java.util.Map;

/** No fault may make two copies of a shard differ at one step, or seem to. */
final class Digests {
    private record Place(int shard, long step) {}

    private final Map<Place, Long> first = new HashMap<>();

    void observe(Envelope message) {
        CopyDigest sent = message.getLedger().getDigest();
        if (message.getLedger().hasDigest()
                && first.computeIfAbsent(new Place(sent.getShard(), sent.getStep()), place -> sent.getDigest())
                        != sent.getDigest()) {
            throw new Violation(Promise.DURABLE, "the copies of a shard differ: " + sent);
        }
    }
}

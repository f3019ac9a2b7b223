package io.starling.cluster.sequencer;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.state.ClusterState;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.SieveMessage;
import io.starling.cluster.wire.WriterRecord;
import java.util.List;

/** A gateway that has lost the leader hears of its seal through the ledger nodes, and can send its callers elsewhere in time. */
final class SealNews {
    private List<WriterRecord> sealed = List.of();

    /** Follows each cut. */
    void announce(Env env, ClusterState state) {
        List<WriterRecord> before = sealed;
        sealed = state.commit().getWritersList().stream()
                .filter(WriterRecord::getSealed)
                .toList();
        for (WriterRecord log : sealed) {
            if (!before.contains(log)) {
                Envelope message = Envelope.newBuilder()
                        .setSieve(SieveMessage.newBuilder()
                                .setAsker(log.getNode())
                                .setSealed(log))
                        .build();
                state.configuration().keepers().forEach(node -> env.send(new Address(node, Address.AGENT), message));
            }
        }
    }
}

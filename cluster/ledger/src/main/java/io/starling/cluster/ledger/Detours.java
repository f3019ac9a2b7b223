package io.starling.cluster.ledger;

import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.wire.Detour;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.View;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriteBatches;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Passes a gateway's batches on to the peers that its commits need, and that it cannot reach. */
final class Detours {
    private final Env env;
    /** By gateway, the shards for each peer. */
    private final Map<String, Map<String, Long>> byGateway = new HashMap<>();

    Detours(Env env) {
        this.env = env;
    }

    void onView(View view) {
        byGateway.clear();
        for (int shard = 0; shard < view.getShardsCount(); shard++) {
            for (Detour detour : view.getShards(shard).getDetoursList()) {
                if (!detour.getKeeper().equals(env.self().node())) {
                    byGateway
                            .computeIfAbsent(detour.getGateway(), gateway -> new TreeMap<>())
                            .merge(detour.getKeeper(), Masks.of(shard), Masks::or);
                }
            }
        }
    }

    void onBatches(Address from, WriteBatches batches) {
        Map<String, Long> shardsByPeer = from.slot() == Address.WRITES ? byGateway.get(from.node()) : null;
        if (shardsByPeer != null) {
            batches.getBatchesList().forEach(part -> passOn(part, shardsByPeer));
        }
    }

    private void passOn(WriteBatch part, Map<String, Long> shardsByPeer) {
        var batch = new StoredBatch(part);
        batch.merge(part);
        shardsByPeer.forEach((peer, shards) -> {
            if ((shards & batch.shards) != 0) {
                var message = WriteBatches.newBuilder().addBatches(batch.part(shards));
                Mail.toLedger(env, peer, LedgerMessage.newBuilder().setBatches(message));
            }
        });
    }
}

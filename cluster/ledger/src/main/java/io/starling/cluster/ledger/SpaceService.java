package io.starling.cluster.ledger;

import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.catalog.Spaces;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.ShardIds;
import io.starling.cluster.wire.SpaceMessage;
import io.starling.cluster.wire.SpaceNews;
import io.starling.cluster.wire.SpacesAsk;
import io.starling.cluster.wire.View;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tells the gateways which spaces there are, and how many ids each has in this node's copies. */
final class SpaceService {
    private final Env env;
    private final FenceStore store;
    private final ShardCopies copies;
    private List<Peer> gateways = List.of();
    private long toldVersion;
    private Set<Integer> full = Set.of();

    SpaceService(Env env, FenceStore store, ShardCopies copies) {
        this.env = env;
        this.store = store;
        this.copies = copies;
    }

    void onView(View view) {
        gateways = view.getGatewaysList();
    }

    /** As the gateway that asked last has it. No row's outcome may rest on that. */
    boolean isFull(int space) {
        return full.contains(space);
    }

    /** Whether a later space has its name. A gateway with an old list gives that one's writes this number. */
    boolean hasSuccessor(int space, String name) {
        return store.catalog.spaces.numberOf(name) > space;
    }

    void onAsk(Address from, SpacesAsk ask) {
        full = Set.copyOf(ask.getFullList());
        Spaces spaces = store.catalog.spaces;
        var news = SpaceNews.newBuilder().setVersion(spaces.version()).setIncarnation(ask.getIncarnation());
        for (ShardCopy copy : copies) {
            news.setSnapshot(Math.max(news.getSnapshot(), store.covers(copy) ? copy.snapshot : 0));
        }
        if (news.getSnapshot() == 0) {
            return;
        } else if (spaces.version() > ask.getVersion()) {
            news.addAllSpaces(spaces.listed()).setLastNumber(spaces.lastNumber());
        }
        for (ShardIds known : ask.getShardsList()) {
            ShardCopy copy = copies.get(known.getShard());
            if (copy != null && copy.snapshot > known.getSnapshot()) {
                news.addShards(copy.table.spaces.since(known.getSnapshot()).setSnapshot(copy.snapshot));
                news.putAllFences(copy.shard == 0 ? spaces.fences() : Map.of());
            }
        }
        send(from, news.build());
    }

    /** Comes before the steps' outcomes leave, so a gateway counts a new id no later than it answers that id's write. */
    void afterSteps() {
        long version = store.catalog.spaces.version();
        if (version == 0) {
            return;
        }
        var news = SpaceNews.newBuilder().setVersion(version);
        for (ShardCopy copy : copies) {
            if (copy.table.spaces.hasNews()) {
                news.addShards(copy.table.spaces.takeNews().setSnapshot(copy.snapshot));
            }
        }
        if (news.getShardsCount() > 0 || version != toldVersion) {
            toldVersion = version;
            SpaceNews built = news.build();
            gateways.forEach(gateway -> send(new Address(gateway.getNode(), Address.WRITES), built));
        }
    }

    private void send(Address to, SpaceNews news) {
        Mail.send(
                env,
                to,
                LedgerMessage.newBuilder().setSpaces(SpaceMessage.newBuilder().setNews(news)));
    }
}

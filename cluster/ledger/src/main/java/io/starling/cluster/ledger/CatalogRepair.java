package io.starling.cluster.ledger;

import io.starling.cluster.copies.ChunkFetch;
import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.files.CatalogFile;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.wire.CatalogHead;
import io.starling.cluster.wire.CatalogPart;
import io.starling.cluster.wire.EditionsAsk;
import io.starling.cluster.wire.EditionsChunk;
import io.starling.cluster.wire.FenceRepair;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.StoredEdition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches a peer's catalog for an image that this node's does not cover, and serves its own, a chunk for each ask. */
final class CatalogRepair {
    private static final long KEPT_NANOS = ChunkFetch.MOST_PATIENCE_NANOS;
    private static final int MOST_TRANSFERS = 16;

    private final Env env;
    private final Env.Lane lane;
    private final FenceStore store;
    private final ChunkFetch chunks;
    private final List<Waiting> waiting = new ArrayList<>();
    private final Map<String, Transfer> transfers = new HashMap<>();
    private @Nullable Fetch fetch;
    /** A copy was found wrong, and the catalog may be why. */
    private boolean suspect;

    private record Waiting(ShardCopy copy, Table table, String source, Consumer<Boolean> then) {}

    private record Transfer(long token, CatalogHead head, List<Edition> editions, long askedNanos) {}

    private static final class Fetch {
        final List<Waiting> served;
        final String source;
        final long token;
        final List<StoredEdition> editions = new ArrayList<>();
        Catalog catalog = new Catalog();

        Fetch(List<Waiting> served, String source, long token) {
            this.source = source;
            this.served = served;
            this.token = token;
        }
    }

    CatalogRepair(Env env, Env.Lane lane, FenceStore store) {
        this.env = env;
        this.lane = lane;
        this.store = store;
        chunks = new ChunkFetch(env, this::send);
    }

    /** Tells the task whether the catalog has come to cover a table from this source. If so, it stays so until the install. */
    void cover(ShardCopy copy, Table table, String source, Consumer<Boolean> then) {
        var image = new Waiting(copy, table, source, then);
        if (table.fences.isCoveredBy(store.catalog) && !suspect) {
            finish(image);
        } else {
            waiting.add(image);
            start();
        }
    }

    /** For a recovery: fetches that node's catalog, and takes it even if it no longer covers this node's copies. */
    void catchUpWith(String source) {
        if (fetch == null) {
            fetch = new Fetch(List.of(), source, env.random().nextLong());
            ask(fetch);
        }
    }

    void distrust() {
        suspect = store.catalog.step() > 0;
    }

    void tick() {
        transfers.values().removeIf(transfer -> env.nanos() - transfer.askedNanos > KEPT_NANOS);
        if (fetch != null && chunks.giveUpIfLate()) {
            end(fetch);
        }
    }

    void onAsk(Address from, EditionsAsk ask) {
        Transfer transfer = transfers.remove(from.node());
        if (ask.getAfter() == 0 && transfers.size() < MOST_TRANSFERS) {
            transfer = new Transfer(ask.getToken(), store.catalog.head(), store.catalog.editions.all(), 0);
        }
        if (transfer == null || transfer.token != ask.getToken()) {
            return;
        }
        CatalogPart part = CatalogFile.part(transfer.head, transfer.editions, ask.getAfter());
        if (!part.hasHead()) {
            transfers.put(from.node(), new Transfer(transfer.token, transfer.head, transfer.editions, env.nanos()));
        }
        var chunk = EditionsChunk.newBuilder().setAsk(ask).setPart(part);
        Mail.sendRepair(
                env,
                from,
                LedgerMessage.newBuilder()
                        .setFenceRepair(FenceRepair.newBuilder().setEditionsChunk(chunk)));
    }

    void onChunk(EditionsChunk chunk) {
        Fetch own = fetch;
        if (own == null
                || !chunks.take(chunk.getAsk().getToken(), chunk.getAsk().getAfter())) {
            return;
        }
        own.editions.addAll(chunk.getPart().getEditionsList());
        if (chunk.getPart().hasHead()) {
            chunks.onWhole();
            lane.submit(() -> own.catalog = new Catalog(chunk.getPart().getHead(), own.editions), () -> {
                merge(own.catalog);
                if (own.served.isEmpty() && store.catalog.step() < own.catalog.step()) {
                    store.replace(own.catalog);
                }
                end(own);
            });
        } else {
            ask(own);
        }
    }

    /** Copies that still take steps may need older editions than the peer has. */
    private void merge(Catalog peers) {
        if (peers.editions.floor() <= store.neededFloor() && peers.catchUpWith(store.catalog)) {
            store.replace(peers);
            suspect = false;
        } else {
            store.catalog.catchUpWith(peers);
        }
    }

    private void start() {
        if (fetch == null && !waiting.isEmpty()) {
            var next = new Fetch(
                    List.copyOf(waiting),
                    waiting.get(waiting.size() - 1).source,
                    env.random().nextLong());
            fetch = next;
            waiting.clear();
            ask(next);
        }
    }

    private void end(Fetch ended) {
        fetch = null;
        List<Waiting> later = List.copyOf(waiting);
        waiting.clear();
        ended.served.forEach(this::finish);
        later.forEach(image -> cover(image.copy, image.table, image.source, image.then));
    }

    private void finish(Waiting image) {
        boolean covered = image.table.fences.isCoveredBy(store.catalog);
        image.copy.imageMet = covered ? image.table.fences.met() : Long.MAX_VALUE;
        image.then.accept(covered);
    }

    private void ask(Fetch own) {
        chunks.ask(own.source, own.token, own.editions.size());
    }

    private void send(String source, long token, long after) {
        var ask = EditionsAsk.newBuilder().setToken(token).setAfter((int) after);
        Mail.toLedger(
                env,
                source,
                LedgerMessage.newBuilder()
                        .setFenceRepair(FenceRepair.newBuilder().setEditionsAsk(ask)));
    }
}

package io.starling.cluster.maps;

import io.starling.cluster.copies.ChunkFetch;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.MapPull;
import io.starling.cluster.wire.MapSpread;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Fetches the files that this node lacks, one at a time, and serves its own. A file is the same everywhere, so any holder can go on with it. */
final class MapFetcher {
    /** A put waits no longer for a node that gets nowhere. */
    private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Env env;
    private final MapFolder folder;
    private final ChunkFetch chunks;

    /** What the leader last said of the files that this node lacks, and that some other may have. */
    private List<MapSpread> lacking = List.of();

    private @Nullable Fetch fetch;
    private String failure = "";
    private long failedNanos;
    private long advancedNanos;

    private static final class Fetch {
        final MapFolder.Draft draft;
        MapSpread spread;

        Fetch(MapFolder.Draft draft, MapSpread spread) {
            this.draft = draft;
            this.spread = spread;
        }
    }

    MapFetcher(Env env, MapFolder folder) {
        this.env = env;
        this.folder = folder;
        chunks = new ChunkFetch(
                env,
                (source, hash, offset) ->
                        send(source, MapPull.newBuilder().setHash(hash).setOffset(offset), Traffic.URGENT));
        advancedNanos = env.nanos();
    }

    /** Why nobody should wait for this node, or empty. */
    String trouble() {
        return !failure.isEmpty() || lacking.isEmpty() || env.nanos() - advancedNanos < STUCK_NANOS
                ? failure
                : "it gets no further with fetching it";
    }

    /** Comes with each poll. */
    void onSpreads(List<MapSpread> spreads) {
        boolean wasIdle = lacking.isEmpty();
        lacking = spreads.stream()
                .filter(spread -> !spread.getLost()
                        && env.maps().find(spread.getFile().getHash()).isEmpty())
                .toList();
        failure = lacking.isEmpty() ? "" : failure;
        boolean queued = folder.isRead()
                && fetch == null
                && lacking.stream().allMatch(spread -> spread.getSource().isEmpty());
        if (wasIdle || queued) {
            advancedNanos = env.nanos();
        }
        if (fetch != null) {
            follow(fetch);
        }
        if (fetch == null && folder.isRead() && (failure.isEmpty() || env.nanos() - failedNanos > RETRY_NANOS)) {
            lacking.stream()
                    .filter(spread -> !spread.getSource().isEmpty())
                    .findFirst()
                    .ifPresent(spread -> {
                        fetch = new Fetch(folder.newDraft(this::onFailure), spread);
                        ask(fetch);
                    });
        }
    }

    void onMessage(String from, MapPull pull) {
        Fetch own = fetch;
        if (pull.getContent().isEmpty()) {
            serve(from, pull);
        } else if (own != null && chunks.take(pull.getHash(), pull.getOffset())) {
            own.draft.append(pull.getContent(), () -> goOn(own));
        }
    }

    private void follow(Fetch own) {
        Optional<MapSpread> told = lacking.stream()
                .filter(spread -> spread.getFile().equals(own.spread.getFile()))
                .findAny();
        if (told.isEmpty()) {
            own.draft.discard();
            fetch = null;
            return;
        }
        own.spread = told.filter(spread -> !spread.getSource().isEmpty()).orElse(own.spread);
        if (chunks.giveUpIfLate()) {
            ask(own);
        }
    }

    private void goOn(Fetch own) {
        advancedNanos = env.nanos();
        if (!own.equals(fetch)) {
            return;
        } else if (own.draft.bytes() < own.spread.getFile().getBytes()) {
            ask(own);
            return;
        }
        chunks.onWhole();
        own.draft.finish(map -> {
            advancedNanos = env.nanos();
            failure = "";
            fetch = own.equals(fetch) ? null : fetch;
        });
    }

    private void onFailure(RuntimeException cause) {
        failure = Objects.requireNonNullElse(cause.getMessage(), "its disk has failed");
        failedNanos = env.nanos();
        fetch = null;
    }

    private void ask(Fetch own) {
        chunks.ask(own.spread.getSource(), own.spread.getFile().getHash(), own.draft.bytes());
    }

    /** An ask that is repeated while its piece waits for the link gets no second one. */
    private void serve(String asker, MapPull ask) {
        env.maps()
                .find(ask.getHash())
                .filter(map -> ask.getOffset() < map.file().limit())
                .filter(map -> env.backlog(new Address(asker, Address.AGENT), Traffic.REPAIR) == 0)
                .map(map -> MapFolder.piece(map, (int) ask.getOffset()))
                .ifPresent(piece -> send(asker, ask.toBuilder().setContent(piece), Traffic.REPAIR));
    }

    private void send(String node, MapPull.Builder pull, Traffic traffic) {
        env.send(
                new Address(node, Address.AGENT),
                Envelope.newBuilder().setMapPull(pull).build(),
                traffic);
    }
}

package io.starling.cluster.maps;

import io.starling.cluster.copies.ChunkFetch;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.MapPull;
import io.starling.cluster.wire.MapSpread;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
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
    private long advancedNanos;

    /** By hash, of the files that it lacks. */
    private final Map<Long, Failure> failures = new HashMap<>();

    private record Failure(String reason, long nanos) {}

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

    /** By hash: why nobody should wait until this node has that file. */
    Map<Long, String> troubles() {
        Map<Long, String> troubles = new TreeMap<>();
        if (env.nanos() - advancedNanos >= STUCK_NANOS) {
            lacking.forEach(spread -> troubles.put(hashOf(spread), "it gets no further with fetching it"));
        }
        failures.forEach((hash, failure) -> troubles.put(hash, failure.reason));
        troubles.keySet().removeIf(hash -> env.maps().find(hash).isPresent());
        return troubles;
    }

    /** One of those, if every file that it lacks has one. */
    String troubleWithAll() {
        Map<Long, String> troubles = troubles();
        return troubles.size() < lacking.size()
                ? ""
                : troubles.values().stream().findFirst().orElse("");
    }

    /** Comes with each poll. */
    void onSpreads(List<MapSpread> spreads) {
        if (lacking.isEmpty() || (folder.isRead() && fetch == null)) {
            advancedNanos = env.nanos();
        }
        lacking = spreads.stream()
                .filter(spread ->
                        !spread.getLost() && env.maps().find(hashOf(spread)).isEmpty())
                .toList();
        failures.keySet().retainAll(lacking.stream().map(MapFetcher::hashOf).toList());
        if (fetch != null) {
            follow(fetch);
        }
        if (fetch == null && folder.isRead()) {
            lacking.stream()
                    .filter(spread -> !spread.getSource().isEmpty() && restedNanos(spread) > RETRY_NANOS)
                    .max(Comparator.comparingLong(this::restedNanos))
                    .ifPresent(this::begin);
        }
    }

    private long restedNanos(MapSpread spread) {
        Failure failure = failures.get(hashOf(spread));
        return failure == null ? Long.MAX_VALUE : env.nanos() - failure.nanos;
    }

    private void begin(MapSpread spread) {
        MapFolder.Draft draft = folder.newDraft(spread.getFile().getBytes(), cause -> onFailure(spread, cause));
        fetch = new Fetch(draft, spread);
        ask(fetch);
    }

    private static long hashOf(MapSpread spread) {
        return spread.getFile().getHash();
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
            fetch = own.equals(fetch) ? null : fetch;
        });
    }

    private void onFailure(MapSpread spread, RuntimeException cause) {
        String reason = Objects.requireNonNullElse(cause.getMessage(), "its disk has failed");
        failures.put(hashOf(spread), new Failure(reason, env.nanos()));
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

package io.starling.cluster.maps;

import io.starling.cluster.env.Env;
import io.starling.cluster.port.Reply;
import io.starling.cluster.wire.MapEntry;
import io.starling.cluster.wire.MapOrders;
import io.starling.cluster.wire.MapSpread;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The changes of the catalog that this node's callers wait for. */
final class Wishes {
    private static final int MOST = 64;
    /** For so long they outlast the lack of a leader. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Env env;
    private final List<Wish> waiting = new ArrayList<>();
    private long heardNanos;

    private record Wish(MapEntry entry, Reply<?> reply, Consumer<String> onInvalid, Runnable onGranted) {}

    Wishes(Env env) {
        this.env = env;
    }

    /** Its failures go to the reply, and the breach of a limit to {@code onInvalid}. */
    void add(MapEntry entry, Reply<?> reply, Consumer<String> onInvalid, Runnable onGranted) {
        if (waiting.size() >= MOST) {
            reply.unavailable(MOST + " changes of maps are waiting already. Try again in a moment.");
            return;
        }
        heardNanos = waiting.isEmpty() ? env.nanos() : heardNanos;
        waiting.add(new Wish(entry, reply, onInvalid, onGranted));
    }

    List<MapEntry> entries() {
        return waiting.stream().map(Wish::entry).toList();
    }

    void onOrders(MapOrders orders, Catalog catalog) {
        heardNanos = env.nanos();
        waiting.removeIf(wish -> wish.reply.isAbandoned() || answer(wish, orders, catalog));
    }

    void tick() {
        if (!waiting.isEmpty() && env.nanos() - heardNanos > PATIENCE_NANOS) {
            waiting.forEach(wish -> wish.reply.unavailable(
                    "The node has lost its leader, so the map may or may not have changed. Try again."));
            waiting.clear();
        }
    }

    /** Returns whether it has. */
    private static boolean answer(Wish wish, MapOrders orders, Catalog catalog) {
        if (catalog.isOpenTo(wish.entry)) {
            Optional<String> limit = catalog.refusal(wish.entry);
            Optional<String> refusal = orders.getSpreadsList().stream()
                    .filter(spread -> spread.getFile().equals(wish.entry.getFile()))
                    .map(MapSpread::getRefusal)
                    .filter(words -> !words.isEmpty())
                    .findAny();
            limit.ifPresentOrElse(wish.onInvalid, () -> refusal.ifPresent(wish.reply::unavailable));
            return limit.isPresent() || refusal.isPresent();
        }
        MapEntry now = catalog.entry(wish.entry.getSpace(), wish.entry.getName());
        if (!now.getFile().equals(wish.entry.getFile()) && !catalog.hasGranted(wish.entry)) {
            wish.reply.outdated("Another call has put or deleted the map " + wish.entry.getName()
                    + " meanwhile. Look at it, and call again.");
            return true;
        } else if (orders.getKnownToAll() >= now.getVersion()) {
            wish.onGranted.run();
            return true;
        }
        return false;
    }
}

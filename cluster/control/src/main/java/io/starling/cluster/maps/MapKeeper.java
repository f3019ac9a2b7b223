package io.starling.cluster.maps;

import com.google.common.base.Suppliers;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Level;
import io.starling.cluster.env.MapNames;
import io.starling.cluster.port.MapPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.MapCatalog;
import io.starling.cluster.wire.MapEntry;
import io.starling.cluster.wire.MapOrders;
import io.starling.cluster.wire.MapPull;
import io.starling.cluster.wire.MapReport;
import io.starling.cluster.wire.View;
import io.starling.roads.RoadMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's part, within its agent: follows the leader's orders, and reports. It has no folder or thread until there is a map. */
public final class MapKeeper {
    /** Below {@link MapNames#LEASE_NANOS} by the time that a poll may take. */
    private static final long CURRENT_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

    final Env env;
    /** The spaces of the puts that are being received, once for each. */
    final List<Integer> uploads = new ArrayList<>();

    private final Wishes wishes;
    private final Supplier<Disk> disk;
    private final Consumer<MapCatalog> remember;
    private final Runnable onNews;
    private @Nullable MapFolder folder;
    private @Nullable MapFetcher fetcher;
    private boolean leaderIsBehind;
    private boolean awaitsSecondDisk;

    private volatile Catalog catalog;
    private volatile MapOrders orders = MapOrders.getDefaultInstance();
    private volatile OptionalLong confirmedNanos = OptionalLong.empty();
    private volatile Set<Long> troubled = Set.of();
    private volatile IntPredicate isDeletedSpace = space -> false;

    /**
     * @param remembered what {@code remember} last got, in an earlier run
     * @param onNews has a heartbeat sent soon
     */
    public MapKeeper(
            Env env, Supplier<Disk> disk, MapCatalog remembered, Consumer<MapCatalog> remember, Runnable onNews) {
        this.env = env;
        this.disk = Suppliers.memoize(disk::get)::get;
        this.remember = remember;
        this.onNews = onNews;
        wishes = new Wishes(env);
        catalog = new Catalog(remembered);
        if (catalog.version() != 0) {
            folder();
        }
    }

    /** Any thread may call it. */
    public MapPort of(int space) {
        return new SpaceMaps(this, space, "", 0, "");
    }

    /** Has the maps of deleted spaces deleted too. Any thread may call it. */
    public void followSpaces(IntPredicate isDeleted) {
        isDeletedSpace = isDeleted;
    }

    public void onView(View view) {
        awaitsSecondDisk = view.getAwaitsSecondDisk();
    }

    /** Takes what a poll of this node's cluster has, even if that is nothing. */
    public void onOrders(MapOrders next) {
        if (next.getPending()) {
            return;
        }
        if (next.getCatalog().getVersion() > catalog.version()) {
            catalog = new Catalog(next.getCatalog());
            remember.accept(next.getCatalog());
        }
        leaderIsBehind = next.getVersion() < catalog.version() && env.level().current() < Level.EIGHT;
        if (next.getVersion() != catalog.version()) {
            return;
        }
        orders = next;
        env.maps().names.onCommitted(catalog.stored());
        confirmedNanos = OptionalLong.of(env.nanos());
        wishes.onOrders(next, catalog);
        if (folder != null || next.getVersion() != 0 || next.getSpreadsCount() > 0) {
            folder().review(needed());
            fetcher().onSpreads(next.getSpreadsList());
        }
    }

    public void onMessage(Address from, MapPull pull) {
        if (fetcher != null) {
            fetcher.onMessage(from.node(), pull);
        }
    }

    public void tick() {
        wishes.tick();
    }

    public Optional<MapReport> report() {
        if (folder == null && wishes.entries().isEmpty()) {
            return Optional.empty();
        }
        Set<Long> needed = needed();
        Map<Long, String> troubles = new TreeMap<>(fetcher == null ? Map.of() : fetcher.troubles());
        troubles.putAll(folder == null ? Map.of() : folder.unmended());
        troubled = Set.copyOf(troubles.keySet());
        var report = MapReport.newBuilder()
                .setVersion(catalog.version())
                .setRead(folder != null && folder.isRead())
                .addAllHeld(env.maps().all().stream()
                        .map(RoadMap::hash)
                        .filter(hash -> needed.contains(hash) && !troubles.containsKey(hash))
                        .toList())
                .putAllTroubles(troubles)
                .setTrouble(fetcher == null || env.level().current() >= Level.EIGHT ? "" : fetcher.troubleWithAll())
                .addAllWishes(wishes.entries());
        catalog.maps()
                .filter(entry -> isDeletedSpace.test(entry.getSpace()))
                .forEach(entry -> report.addWishes(entry.toBuilder().clearFile()));
        return Optional.of((leaderIsBehind ? report.setCatalog(catalog.stored()) : report).build());
    }

    /** The catalog that this node was last told of, for a recovery. */
    public MapCatalog remembered() {
        return catalog.stored();
    }

    void wish(MapEntry entry, Reply<?> reply, Consumer<String> onInvalid, Runnable onGranted) {
        wishes.add(entry, reply, onInvalid, onGranted);
        onNews.run();
    }

    Catalog catalog() {
        return catalog;
    }

    MapOrders orders() {
        return orders;
    }

    /** Whether to wait for the file with this hash is of use. Any thread may call it. */
    boolean mayGet(long hash) {
        return !troubled.contains(hash)
                && orders.getSpreadsList().stream()
                        .noneMatch(
                                spread -> spread.getLost() && spread.getFile().getHash() == hash);
    }

    /** Whether a poll has come lately. It may have been held up, so only {@link MapNames#isCurrent} is proof. */
    boolean isCurrent() {
        OptionalLong confirmed = confirmedNanos;
        return confirmed.isPresent() && env.nanos() - confirmed.getAsLong() < CURRENT_NANOS;
    }

    /** Why no change can be made now. */
    Optional<String> obstacle() {
        return isCurrent()
                ? Optional.of(Configuration.LACKS_SECOND_DISK).filter(words -> awaitsSecondDisk)
                : Optional.of(SpaceMaps.NOT_CURRENT);
    }

    MapFolder folder() {
        folder = folder == null ? new MapFolder(env, disk, onNews) : folder;
        return folder;
    }

    private MapFetcher fetcher() {
        fetcher = fetcher == null ? new MapFetcher(env, folder()) : fetcher;
        return fetcher;
    }

    private Set<Long> needed() {
        Set<Long> hashes = new HashSet<>();
        catalog.maps().forEach(entry -> hashes.add(entry.getFile().getHash()));
        orders.getSpreadsList().forEach(spread -> hashes.add(spread.getFile().getHash()));
        wishes.entries().forEach(wish -> hashes.add(wish.getFile().getHash()));
        return hashes;
    }
}

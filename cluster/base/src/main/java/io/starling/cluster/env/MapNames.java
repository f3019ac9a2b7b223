package io.starling.cluster.env;

import io.starling.cluster.wire.CutNotice;
import io.starling.cluster.wire.MapCatalog;
import io.starling.cluster.wire.MapEntry;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Which map each name stands for, by the newest committed catalog that this process has heard of. A cut that passes a read
 * barrier brings its catalog along, so from then on this has every change that was acknowledged before that read arrived.
 * Any thread may use it.
 */
public final class MapNames {
    /** No change is acknowledged until each member has heard of it, or it was committed this long ago. */
    public static final long LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    private record Name(int space, String name) {}

    private volatile Map<Name, Long> hashes = Map.of();
    private volatile MapCatalog catalog = MapCatalog.getDefaultInstance();
    private volatile OptionalLong askedNanos = OptionalLong.empty();

    public synchronized void onCommitted(MapCatalog next) {
        if (next.getVersion() > version()) {
            hashes = next.getEntriesList().stream()
                    .filter(MapEntry::hasFile)
                    .collect(Collectors.toUnmodifiableMap(
                            entry -> new Name(entry.getSpace(), entry.getName()),
                            entry -> entry.getFile().getHash()));
            catalog = next;
        }
    }

    /** Must come before any reader hears of the cut. */
    public void onNotice(CutNotice notice) {
        if (notice.hasMaps()) {
            onCommitted(notice.getMaps());
        }
        if (notice.hasAskedNanos()) {
            askedNanos = OptionalLong.of(notice.getAskedNanos());
        }
    }

    public long version() {
        return catalog.getVersion();
    }

    public MapCatalog catalog() {
        return catalog;
    }

    /** Whether what is looked up after this call has every change that has been acknowledged, even without a read barrier. */
    public boolean isCurrent(long nowNanos) {
        OptionalLong asked = askedNanos;
        return asked.isPresent() && nowNanos - asked.getAsLong() < LEASE_NANOS;
    }

    public OptionalLong hashOf(int space, String name) {
        Long hash = hashes.get(new Name(space, name));
        return hash == null ? OptionalLong.empty() : OptionalLong.of(hash);
    }
}

package io.starling.cluster.maps;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.RoadMaps;
import io.starling.model.BadInput;
import io.starling.model.MapRules;
import io.starling.roads.RoadMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's files of maps, each named by its hash. It keeps {@link RoadMaps} to those that are durable and sound. */
final class MapFolder {
    private static final Logger LOG = LoggerFactory.getLogger(MapFolder.class);

    /** Far longer than a query takes, and than a change takes to commit once the leader has counted on this node's file. */
    private static final long KEPT_NANOS = TimeUnit.SECONDS.toNanos(30);
    /** It pauses so long before it checks a file again, and longer for a large one. */
    private static final long CHECK_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long CHECK_NANOS_PER_BYTE = 1_000;
    /** Maps leave the ledger a tenth of the disk, or this. */
    private static final long MOST_MARGIN_BYTES = 1L << 30;

    /** One long sync of a whole file would hold up the ledger's. */
    private static final long SYNC_BYTES = 4 << 20;

    private static final String ENDING = ".map";

    private final Env env;
    private final Env.Lane lane;
    private final RoadMaps maps;
    private final Supplier<Disk> disk;
    private final Runnable onNews;
    private final Map<Long, Upkeep> upkeeps = new HashMap<>();
    private boolean read;
    private long drafts;

    private static final class Upkeep {
        long neededNanos;
        long checkedNanos;
    }

    /** Starts to read the folder. All work on it is done on a lane, and no failure of the disk stops the node. */
    MapFolder(Env env, Supplier<Disk> disk, Runnable onNews) {
        this.env = env;
        this.disk = disk;
        this.onNews = onNews;
        lane = env.newLane("maps");
        maps = env.maps();
        work(this::readAll, found -> found.forEach(this::add), MapFolder::warn);
        lane.submit(() -> {}, () -> read = true);
    }

    boolean isRead() {
        return read;
    }

    /** Deletes the files that have long been needless, and checks the others now and then. */
    void review(Set<Long> needed) {
        long now = env.nanos();
        for (RoadMap map : maps.all()) {
            Upkeep upkeep = upkeepOf(map);
            upkeep.neededNanos = needed.contains(map.hash()) ? now : upkeep.neededNanos;
            if (now - upkeep.neededNanos > KEPT_NANOS) {
                remove(map);
            } else if (now - upkeep.checkedNanos
                    > CHECK_NANOS + CHECK_NANOS_PER_BYTE * map.file().limit()) {
                upkeep.checkedNanos = now;
                work(() -> openKept(fileOf(map)), sound -> {}, failure -> {
                    warn(failure);
                    remove(map);
                });
            }
        }
    }

    /** Gives a piece of a file, which may have to be read from the disk. */
    void read(RoadMap map, int offset, int bytes, Consumer<ByteString> then) {
        work(() -> ByteString.copyFrom(map.file().position(offset), bytes), then, MapFolder::warn);
    }

    /** @param onFailure gets a {@link BadInput} for what is no sound map, and else the disk's failure */
    Draft newDraft(Consumer<RuntimeException> onFailure) {
        return new Draft("draft-" + ++drafts, onFailure);
    }

    /** A file that is still coming. After a failure or {@link #discard}, it does nothing more. */
    final class Draft {
        private final String name;
        private final Consumer<RuntimeException> onFailure;
        private long bytes;
        private boolean over;

        private Draft(String name, Consumer<RuntimeException> onFailure) {
            this.name = name;
            this.onFailure = onFailure;
        }

        long bytes() {
            return bytes;
        }

        void append(ByteString piece, Runnable then) {
            long offset = bytes;
            bytes += piece.size();
            step(() -> write(name, offset, piece), written -> then.run());
        }

        void finish(Consumer<RoadMap> then) {
            step(() -> keep(name), map -> {
                over = true;
                add(map);
                then.accept(map);
            });
        }

        void discard() {
            if (!over) {
                over = true;
                delete(name);
            }
        }

        private <T> void step(Supplier<T> job, Consumer<T> then) {
            if (over) {
                return;
            }
            work(job, then, failure -> {
                if (!over) {
                    discard();
                    onFailure.accept(failure);
                }
            });
        }
    }

    private void add(RoadMap map) {
        maps.add(map);
        upkeepOf(map).neededNanos = env.nanos();
        onNews.run();
    }

    private Upkeep upkeepOf(RoadMap map) {
        return upkeeps.computeIfAbsent(map.hash(), hash -> {
            var upkeep = new Upkeep();
            upkeep.checkedNanos = env.nanos();
            return upkeep;
        });
    }

    /** A draft of the same file may be finished on the lane just before it is erased. */
    private void remove(RoadMap map) {
        maps.remove(map.hash());
        upkeeps.remove(map.hash());
        work(() -> erase(fileOf(map)), erased -> maps.remove(map.hash()), MapFolder::warn);
    }

    private void delete(String name) {
        work(() -> erase(name), erased -> {}, MapFolder::warn);
    }

    private <T> void work(Supplier<T> job, Consumer<T> then, Consumer<RuntimeException> onFailure) {
        var outcome = new AtomicReference<Runnable>(() -> {});
        lane.submit(
                () -> {
                    try {
                        T result = job.get();
                        outcome.set(() -> then.accept(result));
                    } catch (BadInput | UncheckedIOException failure) {
                        outcome.set(() -> onFailure.accept(failure));
                    }
                },
                () -> Objects.requireNonNull(outcome.get()).run());
    }

    // The rest is for the lane.

    private List<RoadMap> readAll() {
        List<RoadMap> found = new ArrayList<>();
        for (String name : disk.get().list()) {
            try {
                if (name.endsWith(ENDING)) {
                    found.add(openKept(name));
                    continue;
                }
            } catch (BadInput | UncheckedIOException failure) {
                warn(failure);
            }
            erase(name);
        }
        return found;
    }

    private RoadMap openKept(String name) {
        RoadMap map = open(name);
        if (!fileOf(map).equals(name)) {
            throw BadInput.of("%s holds another map", name);
        }
        return map;
    }

    private RoadMap open(String name) {
        if (!disk.get().list().contains(name)) {
            throw BadInput.of("%s is missing", name);
        }
        return RoadMap.open(disk.get().map(name));
    }

    private long write(String name, long offset, ByteString piece) {
        MapRules.checkSize(Math.max(1, offset + piece.size()));
        Disk folder = disk.get();
        if (folder.freeBytes() - piece.size() < Math.min(MOST_MARGIN_BYTES, folder.capacityBytes() / 10)) {
            throw new UncheckedIOException("its disk is too full", new IOException());
        }
        try (Disk.File file = folder.open(name)) {
            file.write(offset, piece.asReadOnlyByteBuffer());
            if ((offset + piece.size()) / SYNC_BYTES > offset / SYNC_BYTES) {
                file.sync();
            }
            return file.size();
        }
    }

    private RoadMap keep(String name) {
        try (Disk.File file = disk.get().open(name)) {
            file.sync();
        }
        RoadMap map = open(name);
        disk.get().rename(name, fileOf(map));
        return map;
    }

    private String erase(String name) {
        disk.get().delete(name);
        return name;
    }

    private static String fileOf(RoadMap map) {
        return RoadMap.text(map.hash()) + ENDING;
    }

    private static void warn(RuntimeException failure) {
        LOG.error(
                "A file of a road map is of no use, and is fetched again if it is needed: {}. Check this node's disk.",
                failure.getMessage());
    }
}

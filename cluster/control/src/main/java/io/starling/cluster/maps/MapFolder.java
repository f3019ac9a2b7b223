package io.starling.cluster.maps;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.env.RoadMaps;
import io.starling.model.BadInput;
import io.starling.model.MapRules;
import io.starling.roads.RoadMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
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

/**
 * A node's files of maps, each named by its hash. It keeps {@link RoadMaps} to those that are durable and sound. Those are
 * copies on the heap, so nothing that happens to a file later reaches a query, and a damaged file is written again.
 */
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

    private static final int PIECE_BYTES = 256 << 10;
    /** Maps take at most this part of the node's room. */
    private static final int ROOM_PARTS = 4;

    private static final String ENDING = ".map";

    private final Env env;
    private final Env.Lane lane;
    private final RoadMaps maps;
    private final NodeRoom room;
    private final Supplier<Disk> disk;
    private final Runnable onNews;
    private final Map<Long, Upkeep> upkeeps = new HashMap<>();
    private boolean read;
    private long drafts;

    private static final class Upkeep {
        long neededNanos;
        long checkedNanos;
        /** Why its file could not be written again, or empty. */
        String failure = "";
    }

    private static final class NoRoom extends RuntimeException {
        private static final long serialVersionUID = 1;

        NoRoom(String message) {
            super(message);
        }
    }

    /** Starts to read the folder. All work on it is done on a lane, and no failure of the disk stops the node. */
    MapFolder(Env env, Supplier<Disk> disk, Runnable onNews) {
        this.env = env;
        this.disk = disk;
        this.onNews = onNews;
        lane = env.newLane("maps");
        maps = env.maps();
        room = env.room();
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
                String draft = newDraftName();
                work(() -> mend(map, draft), sound -> upkeep.failure = "", failure -> {
                    delete(draft);
                    LOG.error("The file {} could not be checked or mended: {}.", fileOf(map), failure.getMessage());
                    upkeep.failure = "its file could not be checked or mended: " + failure.getMessage();
                });
            }
        }
    }

    /** By hash, why a map on the heap may not be on the disk. It stays, since all nodes may have failed at once. */
    Map<Long, String> unmended() {
        return Maps.filterValues(Maps.transformValues(upkeeps, upkeep -> upkeep.failure), why -> !why.isEmpty());
    }

    /** The piece of a map's file that begins there. */
    static ByteString piece(RoadMap map, int offset) {
        ByteBuffer rest = map.file().position(offset);
        return ByteString.copyFrom(rest, Math.min(PIECE_BYTES, rest.remaining()));
    }

    /**
     * @param leastBytes what is known of its size, so that one that cannot fit fails with its first piece
     * @param onFailure gets a {@link BadInput} for what is no sound map, and else the disk's failure
     */
    Draft newDraft(long leastBytes, Consumer<RuntimeException> onFailure) {
        return new Draft(newDraftName(), leastBytes, onFailure);
    }

    private String newDraftName() {
        return "draft-" + ++drafts;
    }

    /** A file that is still coming. After a failure or {@link #discard}, it does nothing more. */
    final class Draft {
        private final String name;
        private final long leastBytes;
        private final Consumer<RuntimeException> onFailure;
        private long bytes;
        private boolean over;

        private Draft(String name, long leastBytes, Consumer<RuntimeException> onFailure) {
            this.name = name;
            this.leastBytes = leastBytes;
            this.onFailure = onFailure;
        }

        long bytes() {
            return bytes;
        }

        void append(ByteString piece, Runnable then) {
            long offset = bytes;
            bytes += piece.size();
            step(
                    () -> {
                        checkRoom(Math.max(leastBytes, offset + piece.size()), 0);
                        return write(name, offset, piece);
                    },
                    written -> then.run());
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
        if (!upkeeps.containsKey(map.hash())) {
            room.charge(map.file().limit());
        }
        maps.add(map);
        upkeepOf(map).neededNanos = env.nanos();
        upkeepOf(map).failure = "";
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
        if (upkeeps.remove(map.hash()) != null) {
            room.charge(-map.file().limit());
        }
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
                    } catch (BadInput | UncheckedIOException | NoRoom failure) {
                        outcome.set(() -> onFailure.accept(failure));
                    }
                },
                () -> Objects.requireNonNull(outcome.get()).run());
    }

    // The rest is for the lane.

    /** A file for which there is no room stays, as does one that cannot be read now, since it may be the last copy. */
    private List<RoadMap> readAll() {
        List<RoadMap> found = new ArrayList<>();
        for (String name : disk.get().list()) {
            try {
                if (name.endsWith(ENDING)) {
                    found.add(openKept(name, bytesOf(found)));
                    continue;
                }
            } catch (NoRoom | UncheckedIOException failure) {
                LOG.error("This node cannot use the map {}: {}.", name, failure.getMessage());
                continue;
            } catch (BadInput failure) {
                warn(failure);
            }
            erase(name);
        }
        return found;
    }

    private RoadMap openKept(String name, long pendingBytes) {
        RoadMap map = open(name, pendingBytes);
        if (!fileOf(map).equals(name)) {
            throw BadInput.of("%s holds another map", name);
        }
        return map;
    }

    private RoadMap open(String name, long pendingBytes) {
        try (Disk.File file = disk.get().open(name)) {
            MapRules.checkSize(file.size());
            checkRoom(file.size(), pendingBytes);
        }
        return RoadMap.open(disk.get().readWhole(name));
    }

    /** @param pendingBytes of maps that have been read, and are not yet among the node's */
    private void checkRoom(long bytes, long pendingBytes) {
        long mostBytes = room.limitBytes() / ROOM_PARTS;
        if (bytesOf(maps.all()) + pendingBytes + bytes > mostBytes) {
            throw new NoRoom("its heap holds " + (mostBytes >> 20) + " MiB of maps, with those that were replaced or"
                    + " deleted in the last 30 s. Give it more heap");
        } else if (!room.fits(bytes)) {
            throw new NoRoom("its memory is too full");
        }
    }

    private static long bytesOf(List<RoadMap> some) {
        return some.stream().mapToLong(map -> map.file().limit()).sum();
    }

    /** Writes the map's file again, unless it is as it should be. */
    private RoadMap mend(RoadMap map, String draft) {
        if (!isWhole(map)) {
            LOG.error("The file {} was damaged, and is written again. Check this node's disk.", fileOf(map));
            for (int offset = 0; offset < map.file().limit(); offset += PIECE_BYTES) {
                write(draft, offset, piece(map, offset));
            }
            sync(draft);
            disk.get().rename(draft, fileOf(map));
        }
        return map;
    }

    private boolean isWhole(RoadMap map) {
        ByteBuffer read = ByteBuffer.allocate(PIECE_BYTES);
        try (Disk.File file = disk.get().open(fileOf(map))) {
            boolean same = file.size() == map.file().limit();
            for (int offset = 0; same && offset < map.file().limit(); offset += PIECE_BYTES) {
                file.read(offset, read.clear());
                same = read.flip().equals(piece(map, offset).asReadOnlyByteBuffer());
            }
            return same;
        } catch (UncheckedIOException unreadable) {
            return false;
        }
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
        sync(name);
        RoadMap map = open(name, 0);
        disk.get().rename(name, fileOf(map));
        return maps.find(map.hash()).orElse(map);
    }

    private void sync(String name) {
        try (Disk.File file = disk.get().open(name)) {
            file.sync();
        }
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

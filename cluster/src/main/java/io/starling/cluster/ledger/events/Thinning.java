package io.starling.cluster.ledger.events;

import com.google.common.collect.Maps;
import io.starling.cluster.env.Disk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Shares a store's room among the spaces. Before it is full, a deleted space or else the one with most loses its oldest events, so that whole
 * files need not go. It has one job on the lane at a time.
 */
final class Thinning {
    /** It keeps this part of the room free. */
    private static final int SPARE_PART = 4;

    /** The end of the last file that it has thinned. The space that has most keeps its events from about then. */
    long reached;

    private final EventStore store;
    private IntPredicate isDeleted = space -> false;
    private boolean busy;

    Thinning(EventStore store) {
        this.store = store;
    }

    /** Whether it is at work, and half of the spare room is gone. */
    boolean isBehind() {
        return busy && store.bytes > store.mostBytes - store.mostBytes / SPARE_PART / 2;
    }

    void review(IntPredicate deleted) {
        isDeleted = deleted;
        review();
    }

    private void review() {
        if (busy || store.bytes <= store.mostBytes / 2) {
            return;
        }
        List<EventFile> files = store.closedFiles();
        List<EventFile> uncounted =
                files.stream().filter(file -> file.tally == null).toList();
        if (!uncounted.isEmpty()) {
            countSome(uncounted);
        } else if (store.bytes > store.mostBytes - store.mostBytes / SPARE_PART) {
            Map<Integer, Long> bySpace = new TreeMap<>();
            files.forEach(file -> bytesOf(file).forEach((space, bytes) -> bySpace.merge(space, bytes, Long::sum)));
            if (bySpace.size() > 1) {
                Comparator<Integer> goesFirst = Comparator.comparing((Integer space) -> isDeleted.test(space))
                        .thenComparing(space -> bySpace.getOrDefault(space, 0L));
                thinOldest(files, Collections.max(bySpace.keySet(), goesFirst));
            }
        }
    }

    private static Map<Integer, Long> bytesOf(EventFile file) {
        return Objects.requireNonNull(file.tally).bytes;
    }

    private void countSome(List<EventFile> files) {
        Map<EventFile, Long> ends = new LinkedHashMap<>();
        long bytes = 0;
        for (int i = 0; i < files.size() && bytes < EventStore.MOST_FILE_BYTES; i++) {
            ends.put(files.get(i), files.get(i).through);
            bytes += files.get(i).bytes;
        }
        run(
                disk -> Maps.toMap(ends.keySet(), file -> SpaceTally.of(disk, file, ends.getOrDefault(file, 0L))),
                tallies -> tallies.forEach((file, tally) -> file.tally = tally));
    }

    private void thinOldest(List<EventFile> files, int space) {
        files.stream()
                .filter(file -> bytesOf(file).containsKey(space))
                // What is left of a file in pieces becomes one record, in memory.
                .filter(file -> !file.isInPieces()
                        || file.bytes - bytesOf(file).getOrDefault(space, 0L) <= EventStore.MOST_FILE_BYTES)
                .min(Comparator.comparingLong(file -> file.through))
                .ifPresent(file -> thin(withSmallForerunner(file, files), space));
    }

    /** Or a flood would leave ever more tiny files. */
    private List<EventFile> withSmallForerunner(EventFile file, List<EventFile> files) {
        return files.stream()
                .filter(each -> each.shard == file.shard && each.through == file.after)
                .filter(each -> !store.isFull(each, file.through - each.after))
                .findAny()
                .map(each -> List.of(each, file))
                .orElse(List.of(file));
    }

    private void thin(List<EventFile> sources, int space) {
        if (!store.hasRoomFor(sources.stream()
                .mapToLong(file -> file.bytes - bytesOf(file).getOrDefault(space, 0L))
                .sum())) {
            return;
        }
        var copy = new ThinnedFile(sources, space);
        List<Long> ends = endsOf(sources);
        run(disk -> copy.write(disk, ends), whole -> {
            if (whole && ends.equals(endsOf(sources)) && store.closedFiles().containsAll(sources)) {
                copy.file.tally = copy.tally;
                copy.tally.thinned.forEach(store.spaceFloors::raise);
                reached = copy.file.through;
                store.log(copy.file.shard).replaceBy(copy.file);
            } else {
                sources.forEach(file -> file.tally = null);
                store.onLane(0, disk -> disk.delete(copy.file.name()), () -> {});
            }
        });
    }

    private static List<Long> endsOf(List<EventFile> files) {
        return files.stream().map(file -> file.through).toList();
    }

    private <T> void run(Function<Disk, T> job, Consumer<T> then) {
        var result = new ArrayList<T>();
        busy = true;
        store.onLane(0, disk -> result.add(job.apply(disk)), () -> {
            then.accept(result.get(0));
            busy = false;
            review();
        });
    }
}

package io.starling.cluster.ledger.events;

import io.starling.cluster.ledger.events.ThinnedFile.Source;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Chooses what one job of {@link Thinning} takes out: the oldest events of a deleted space, or else of the one with most. */
final class ThinningPlan {
    private final EventStore store;
    private final List<EventFile> files;
    private final Comparator<Integer> goesFirst;
    private final Map<Integer, Long> bytesBySpace = new HashMap<>();
    private final Map<Integer, Queue<EventFile>> oldestBySpace = new TreeMap<>();
    private final Map<EventFile, Set<Integer>> losers = new HashMap<>();
    private boolean lacksRoom;

    /** All closed files must have their tally. */
    ThinningPlan(EventStore store, IntPredicate isDeleted) {
        this.store = store;
        files = store.closedFiles();
        goesFirst = Comparator.comparing((Integer space) -> isDeleted.test(space))
                .thenComparing(space -> bytesBySpace.getOrDefault(space, 0L));
        files.stream()
                .sorted(Comparator.comparingLong(file -> file.through))
                .forEach(file -> bytesOf(file).forEach((space, bytes) -> note(file, space, bytes)));
    }

    private void note(EventFile file, int space, long bytes) {
        bytesBySpace.merge(space, bytes, Long::sum);
        // What is left of a file in pieces becomes one record, in memory.
        if (!file.isInPieces() || file.bytes - bytes <= EventStore.MOST_FILE_BYTES) {
            oldestBySpace.computeIfAbsent(space, unused -> new ArrayDeque<>()).add(file);
        }
    }

    /** How many have events. */
    int spaceCount() {
        return bytesBySpace.size();
    }

    /** Takes how much should go, and about how much may be read for that. The disk has room for all the copies at once. */
    List<ThinnedFile> copies(long excessBytes, long jobBytes) {
        long freed = 0;
        long read = 0;
        while (freed < excessBytes && read < jobBytes && !oldestBySpace.isEmpty()) {
            int space = Collections.max(oldestBySpace.keySet(), goesFirst);
            Queue<EventFile> oldest = Objects.requireNonNull(oldestBySpace.get(space));
            EventFile file = oldest.remove();
            long bytes = bytesOf(file).getOrDefault(space, 0L);
            read += losers.containsKey(file) ? 0 : file.bytes;
            freed += bytes;
            if (losers.isEmpty() ? !store.hasRoomForOneCopy(read - freed) : !store.hasRoomFor(read - freed)) {
                lacksRoom = true;
                break;
            }
            losers.computeIfAbsent(file, unused -> new HashSet<>()).add(space);
            bytesBySpace.merge(space, -bytes, Long::sum);
            if (oldest.isEmpty()) {
                oldestBySpace.remove(space);
            }
        }
        return grouped();
    }

    /** Whether the disk's room has ended {@link #copies}. */
    boolean lacksRoom() {
        return lacksRoom;
    }

    /** A remainder joins a small one before it, or a flood would leave ever more tiny files. */
    private List<ThinnedFile> grouped() {
        List<List<Source>> groups = new ArrayList<>();
        Source before = null;
        for (EventFile file : files) {
            var source = new Source(file, file.through, losers.getOrDefault(file, Set.of()));
            List<Source> last = groups.isEmpty() ? List.of() : groups.get(groups.size() - 1);
            if (overlaps(last, file)) {
                continue;
            } else if (source.losers().isEmpty()) {
                before = source;
                continue;
            }
            if (takes(last, file)) {
                last.add(source);
            } else if (before != null && takes(List.of(before), file)) {
                groups.add(new ArrayList<>(List.of(before, source)));
            } else {
                groups.add(new ArrayList<>(List.of(source)));
            }
            before = null;
        }
        return groups.stream().map(ThinnedFile::new).toList();
    }

    /** A peer's file may repeat the node's own. It waits for a later job, since their copies could get one name. */
    private static boolean overlaps(List<Source> group, EventFile next) {
        return !group.isEmpty()
                && group.get(0).file().shard == next.shard
                && group.get(group.size() - 1).end() > next.after;
    }

    private boolean takes(List<Source> group, EventFile next) {
        return !group.isEmpty()
                && group.get(0).file().shard == next.shard
                && group.get(group.size() - 1).end() == next.after
                && !store.isFull(
                        group.stream().mapToLong(ThinningPlan::bytesLeftOf).sum(),
                        next.through - group.get(0).file().after);
    }

    private static long bytesLeftOf(Source source) {
        return source.file().bytes
                - source.losers().stream()
                        .mapToLong(space -> bytesOf(source.file()).getOrDefault(space, 0L))
                        .sum();
    }

    private static Map<Integer, Long> bytesOf(EventFile file) {
        return Objects.requireNonNull(file.tally).bytes;
    }
}

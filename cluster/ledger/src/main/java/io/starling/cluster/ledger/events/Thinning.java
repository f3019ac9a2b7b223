package io.starling.cluster.ledger.events;

import com.google.common.collect.Maps;
import io.starling.cluster.env.Disk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Makes room in a store that several spaces share, so that whole files need not go. It has one job on the lane at a time.
 *
 * <p>No burst outruns it. New events wait on the same lane, and no more are made once {@link EventStore#MOST_WAITING_BYTES} wait. A job
 * that has fallen behind takes twice that.
 */
final class Thinning {
    /** While several spaces have events, it keeps this part of the room free. */
    private static final int SPARE_PART = 4;

    /** The end of the last file that it has thinned. The space that has most keeps its events from about then. */
    long reached;

    private final EventStore store;
    private IntPredicate isDeleted = space -> false;
    private boolean busy;
    private boolean waitsForRoom;
    private boolean reviewing;
    private long jobs;

    Thinning(EventStore store) {
        this.store = store;
    }

    /** If so, no whole file may go for room. On a full disk it waits, and so do new events. */
    boolean isInCharge() {
        return busy || waitsForRoom;
    }

    /** Whether it is at work, and half of the spare room is gone. */
    boolean isBehind() {
        return busy && isUrgent();
    }

    private boolean isUrgent() {
        return store.bytes > store.mostBytes - store.mostBytes / SPARE_PART / 2;
    }

    void review(IntPredicate deleted) {
        isDeleted = deleted;
        review();
    }

    /** A lane that blocks has ended each job on return, and there may be too many for the stack. */
    private void review() {
        if (!reviewing) {
            reviewing = true;
            for (long before = -1; !busy && before != jobs; ) {
                before = jobs;
                beginJob();
            }
            reviewing = false;
        }
    }

    private void beginJob() {
        waitsForRoom = false;
        if (store.bytes <= store.mostBytes / 2) {
            return;
        }
        long jobBytes = isUrgent() ? 2 * EventStore.MOST_WAITING_BYTES : EventStore.MOST_FILE_BYTES;
        List<EventFile> uncounted =
                store.closedFiles().stream().filter(file -> file.tally == null).toList();
        long withSpare = store.mostBytes - store.mostBytes / SPARE_PART;
        if (!uncounted.isEmpty()) {
            countSome(uncounted, jobBytes);
        } else if (store.bytes > withSpare) {
            var plan = new ThinningPlan(store, isDeleted);
            thin(plan.copies(store.bytes - (plan.spaceCount() > 1 ? withSpare : store.mostBytes), jobBytes));
            waitsForRoom = plan.lacksRoom();
        }
    }

    private void countSome(List<EventFile> files, long jobBytes) {
        Map<EventFile, Long> ends = new LinkedHashMap<>();
        long bytes = 0;
        for (int i = 0; i < files.size() && bytes < jobBytes; i++) {
            ends.put(files.get(i), files.get(i).through);
            bytes += files.get(i).bytes;
        }
        run(
                disk -> Maps.toMap(ends.keySet(), file -> SpaceTally.of(disk, file, ends.getOrDefault(file, 0L))),
                tallies -> tallies.forEach((file, tally) -> file.tally = tally));
    }

    private void thin(List<ThinnedFile> copies) {
        if (!copies.isEmpty()) {
            run(disk -> Maps.toMap(copies, copy -> copy.write(disk)), whole -> whole.forEach(this::finish));
        }
    }

    private void finish(ThinnedFile copy, boolean whole) {
        EventLog log = store.log(copy.file.shard);
        if (whole && copy.isCurrentIn(log)) {
            copy.file.tally = copy.tally;
            copy.tally.thinned.forEach(store.spaceFloors::raise);
            reached = Math.max(reached, copy.file.through);
            log.replaceBy(copy.file);
        } else {
            copy.sources.forEach(source -> source.file().tally = null);
            store.onLane(0, disk -> disk.delete(copy.file.name()), () -> {});
        }
    }

    private <T> void run(Function<Disk, T> job, Consumer<T> then) {
        var result = new ArrayList<T>();
        busy = true;
        jobs++;
        store.onLane(0, disk -> result.add(job.apply(disk)), () -> {
            then.accept(result.get(0));
            busy = false;
            review();
        });
    }
}

package io.starling.cluster.ledger;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriterRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps the heap small while a copy catches up. The live batches that it cannot apply yet are dropped from memory, and read
 * back from this node's log as the copy nears them. So however long that takes, the node goes on storing new writes.
 */
final class Parking {
    private static final int STEPS_AHEAD = 32;

    /** Once the backlog is so many times the size at which batches are parked, only the very next step is read back. */
    private static final int CROWDED = 4;

    private final ShardCopies copies;
    private final StepBacklog backlog;
    private final SharedLog log;
    private final LoggedBatches logged;
    private final long mostBytes;
    private final Runnable onRead;
    /** The parked batches, by a step after which no copy needs them. */
    private final NavigableMap<Long, List<BatchName>> byStep = new TreeMap<>();

    private boolean reading;

    Parking(
            ShardCopies copies,
            StepBacklog backlog,
            SharedLog log,
            LoggedBatches logged,
            long mostBytes,
            Runnable onRead) {
        this.copies = copies;
        this.backlog = backlog;
        this.log = log;
        this.logged = logged;
        this.mostBytes = mostBytes;
        this.onRead = onRead;
        byStep.put(backlog.head().getNumber(), new ArrayList<>(backlog.parked.keySet())); // What the replay has left.
    }

    /** Parks first what is needed last. */
    void tick() {
        long needsAfter = Math.min(copies.needsAfter(), backlog.stored());
        var passed = byStep.headMap(needsAfter, true);
        passed.values().forEach(names -> names.forEach(backlog.parked::remove));
        passed.clear();
        for (long step = backlog.stored(); step > needsAfter && backlog.bytes() > mostBytes; step--) {
            if (backlog.step(step) != null && !isNear(step)) {
                for (StoredBatch batch : backlog.shed(step, log::holds)) {
                    var name = new BatchName(batch.writer, batch.number);
                    backlog.parked.merge(name, batch.shards, Masks::or);
                    byStep.computeIfAbsent(step, unused -> new ArrayList<>()).add(name);
                }
            }
        }
    }

    void readAhead() {
        if (reading || backlog.parked.isEmpty() || logged.isBusy()) {
            return;
        }
        int ahead = backlog.bytes() > CROWDED * mostBytes ? 1 : STEPS_AHEAD;
        Map<BatchName, Long> wanted = new HashMap<>();
        Set<Long> seen = new HashSet<>();
        for (ShardCopy copy : copies) {
            if (!copy.stranded && seen.add(copy.step)) {
                backlog.stepsBetween(copy.step, copy.step + ahead).forEach(step -> findParked(step, wanted));
            }
        }
        if (!wanted.isEmpty()) {
            reading = true;
            logged.read(wanted, parts -> onRead(wanted.keySet(), parts));
        }
    }

    private void findParked(Step step, Map<BatchName, Long> into) {
        for (WriterRun run : step.getWritersList()) {
            for (long number = run.getAfter() + 1; number <= run.getThrough(); number++) {
                into.computeIfAbsent(new BatchName(run.getWriter(), number), backlog.parked::get);
            }
        }
    }

    private void onRead(Set<BatchName> wanted, List<WriteBatch> parts) {
        reading = false;
        if (parts.isEmpty()) {
            wanted.forEach(backlog.parked::remove); // They must come from a peer after all.
        }
        for (WriteBatch part : parts) {
            var name = new BatchName(part.getWriter(), part.getNumber());
            backlog.parked.computeIfPresent(name, (unused, shards) -> shards & ~part.getShards());
            backlog.parked.remove(name, 0L);
            StoredBatch batch = backlog.add(part);
            if (batch != null) {
                batch.loggedBy = Math.min(batch.loggedBy, log.nextSync());
            }
        }
        onRead.run();
    }

    private boolean isNear(long step) {
        for (ShardCopy copy : copies) {
            if (!copy.stranded && copy.step < step && step <= copy.step + STEPS_AHEAD) {
                return true;
            }
        }
        return false;
    }
}

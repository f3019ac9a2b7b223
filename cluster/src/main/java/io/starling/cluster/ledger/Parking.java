package io.starling.cluster.ledger;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.wire.WriteBatch;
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

    private final ShardCopies copies;
    private final StepBacklog backlog;
    private final SharedLog log;
    private final LoggedBatches logged;
    private final long mostBytes;
    private final Runnable onRead;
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
        if (reading || byStep.isEmpty()) {
            return;
        }
        Map<BatchName, Long> wanted = new HashMap<>();
        Set<Long> seen = new HashSet<>();
        for (ShardCopy copy : copies) {
            if (!copy.stranded && seen.add(copy.step)) {
                byStep.subMap(copy.step, false, copy.step + STEPS_AHEAD, true).values().stream()
                        .flatMap(List::stream)
                        .filter(backlog.parked::containsKey)
                        .forEach(name -> wanted.put(name, Masks.ALL));
            }
        }
        if (!wanted.isEmpty()) {
            reading = true;
            logged.read(wanted, parts -> onRead(wanted.keySet(), parts));
        }
    }

    private void onRead(Set<BatchName> wanted, List<WriteBatch> parts) {
        reading = false;
        if (parts.isEmpty()) {
            wanted.forEach(backlog.parked::remove); // They must come from a peer after all.
        }
        for (WriteBatch part : parts) {
            backlog.parked.remove(new BatchName(part.getWriter(), part.getNumber()));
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

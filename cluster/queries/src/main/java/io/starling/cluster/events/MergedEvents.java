package io.starling.cluster.events;

import io.starling.cluster.port.FencePort;
import java.io.IOException;
import java.util.List;
import java.util.PriorityQueue;

/** Runs whose place in the order is settled. Whoever sends them merges them, so a backlog costs the actor little. */
record MergedEvents(List<EventRun> runs, Cursors cursors, String start, String cursor, long progress, boolean stale)
        implements FencePort.EventBatch {

    @Override
    public void forEach(FencePort.EventSink sink) throws IOException {
        var heads = new PriorityQueue<>(runs);
        for (EventRun run = heads.poll(); run != null; run = heads.poll()) {
            for (long snapshot = run.snapshot; !run.isOver() && run.snapshot == snapshot; run.next()) {
                sink.accept(run.bytes, run.start(), run.end(), cursors.ascii(snapshot, run.shard, run.ordinal));
            }
            if (!run.isOver()) {
                heads.add(run);
            }
        }
    }
}

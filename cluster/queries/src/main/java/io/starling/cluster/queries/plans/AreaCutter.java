package io.starling.cluster.queries.plans;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Env;
import io.starling.model.geo.Box;
import io.starling.model.geo.Polygons;
import java.util.Comparator;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;

/** Cuts each region's piece out of a large area, off the gateway's thread. Smaller areas go first. */
final class AreaCutter {
    private record Job(long part, Polygons area, long number) {}

    private final Env.Lane lane;
    private final PartTable table;
    private final BiConsumer<Integer, ByteString> onCut;
    private final PriorityQueue<Job> jobs = new PriorityQueue<>(
            Comparator.comparingInt((Job job) -> job.area.bytes()).thenComparingLong(Job::number));
    private long jobsMade;
    private boolean working;

    /** @param onCut gets each part that is still wanted, with its piece */
    AreaCutter(Env env, PartTable table, BiConsumer<Integer, ByteString> onCut) {
        lane = env.newLane("areas");
        this.table = table;
        this.onCut = onCut;
    }

    void cut(int part, Polygons area) {
        table.enter(part, PartTable.State.CUTTING);
        jobs.add(new Job(table.id(part), area, jobsMade++));
        startNext();
    }

    /** One at a time, so that no work is done for a part that has ended meanwhile. */
    private void startNext() {
        while (!working && !jobs.isEmpty()) {
            Job job = jobs.remove();
            if (isWanted(job)) {
                start(job);
            }
        }
    }

    private boolean isWanted(Job job) {
        return table.find(job.part) != PartTable.NONE;
    }

    private void start(Job job) {
        working = true;
        int part = table.find(job.part);
        Box box = table.route(part).box;
        double aheadSeconds = table.plan(part).search.aheadSeconds;
        AtomicReference<ByteString> piece = new AtomicReference<>(ByteString.EMPTY);
        lane.submit(() -> piece.set(job.area.piece(box, aheadSeconds).toBytes()), () -> {
            working = false;
            if (isWanted(job)) {
                onCut.accept(part, Objects.requireNonNull(piece.get()));
            }
            startNext();
        });
    }
}

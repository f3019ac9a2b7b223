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
    private record Job(Part part, Polygons area, long number) {}

    private final Env.Lane lane;
    private final BiConsumer<Part, ByteString> onCut;
    private final PriorityQueue<Job> jobs = new PriorityQueue<>(
            Comparator.comparingInt((Job job) -> job.area.bytes()).thenComparingLong(Job::number));
    private long jobsMade;
    private boolean working;

    /** @param onCut gets each part that is still wanted, with its piece */
    AreaCutter(Env env, BiConsumer<Part, ByteString> onCut) {
        lane = env.newLane("areas");
        this.onCut = onCut;
    }

    void cut(Part part, Polygons area) {
        part.state = Part.State.CUTTING;
        jobs.add(new Job(part, area, jobsMade++));
        startNext();
    }

    /** One at a time, so that no work is done for a part that has ended meanwhile. */
    private void startNext() {
        while (!working && !jobs.isEmpty()) {
            Job job = jobs.remove();
            if (job.part.state == Part.State.CUTTING) {
                start(job);
            }
        }
    }

    private void start(Job job) {
        working = true;
        Box box = job.part.route.box;
        double aheadSeconds = job.part.plan.search.aheadSeconds;
        AtomicReference<ByteString> piece = new AtomicReference<>(ByteString.EMPTY);
        lane.submit(() -> piece.set(job.area.piece(box, aheadSeconds).toBytes()), () -> {
            working = false;
            if (job.part.state == Part.State.CUTTING) {
                onCut.accept(job.part, Objects.requireNonNull(piece.get()));
            }
            startNext();
        });
    }
}

package io.starling.cluster.placement;

import io.starling.cluster.memory.NodeMemory;
import java.util.Arrays;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Whether twins can be on different nodes, machines or zones: only if the rest could carry what the largest one has. */
final class Separation {
    /** A place with more of the memory is left both twins if they would fill the rest. */
    private static final double MOST_OF_THE_MEMORY = 0.7;

    /** One with less gains the rest less, so it is left both only if they would end the cluster's marks. */
    private static final double MORE_THAN_THE_REST = 0.55;

    /** The room that the rest must have, in copies of all regions. It takes more to begin again than to go on. */
    private static final double ROOM_TO_GO_ON = 1.1;

    private static final double ROOM_TO_BEGIN = 1.3;

    private final Draft draft;
    private final ToIntFunction<Worker> place;
    private final double mostCapacity;
    private boolean lacksMemory;

    /** @param mostCapacity the part of all capacity that one place must stay under */
    Separation(Draft draft, ToIntFunction<Worker> place, double mostCapacity) {
        this.draft = draft;
        this.place = place;
        this.mostCapacity = mostCapacity;
    }

    /** Returns whether they can. */
    boolean review() {
        double[] capacities = byPlace(Worker::capacity);
        double total = sum(capacities);
        boolean possible = total > 0 && capacities[largest(capacities)] / total < mostCapacity;
        if (!possible) {
            lacksMemory = false;
        } else if (!lacksMemory || draft.workers.stream().allMatch(worker -> worker.host.marginBytes() > 0)) {
            lacksMemory = isRestTooSmall();
        }
        return possible && !lacksMemory;
    }

    /** Whether memory alone keeps them together. */
    boolean lacksMemory() {
        return lacksMemory;
    }

    /** A host that has not been heard has boundless room, and is taken to be as large as the others of its place. */
    private boolean isRestTooSmall() {
        // Each host's margin is the same part of its memory.
        double[] margins = byPlace(worker -> (double) worker.host.marginBytes());
        double[] hosts = byPlace(worker -> 1);
        double[] heard = byPlace(worker -> worker.host.marginBytes() > 0 ? 1 : 0);
        Arrays.setAll(margins, at -> margins[at] * hosts[at] / Math.max(1, heard[at]));
        int largest = largest(margins);
        double usable = margins[largest] > MOST_OF_THE_MEMORY * sum(margins) ? 1 : NodeMemory.MARGINS_TO_CEILING;
        double[] rooms = byPlace(
                worker -> Math.max(0, (double) worker.host.roomBytes() + usable * (double) worker.host.marginBytes()));
        var boxes = draft.tiles.values().stream()
                .mapToDouble(tile -> tile.cost.bytes)
                .summaryStatistics();
        double neededBytes = boxes.getSum() + Math.max(0, boxes.getMax());
        return margins[largest] > MORE_THAN_THE_REST * sum(margins)
                && sum(rooms) - rooms[largest] < (lacksMemory ? ROOM_TO_BEGIN : ROOM_TO_GO_ON) * neededBytes;
    }

    private double[] byPlace(ToDoubleFunction<Worker> amount) {
        double[] amounts = new double[draft.workers.size()];
        for (Worker worker : draft.workers) {
            if (worker.keeps()) {
                amounts[place.applyAsInt(worker)] += amount.applyAsDouble(worker);
            }
        }
        return amounts;
    }

    private static double sum(double[] amounts) {
        return Arrays.stream(amounts).sum();
    }

    private static int largest(double[] amounts) {
        return IntStream.range(0, amounts.length).reduce(0, (most, at) -> amounts[at] > amounts[most] ? at : most);
    }
}

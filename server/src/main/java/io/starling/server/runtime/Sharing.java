package io.starling.server.runtime;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides which of a loop's actors run apart, on threads of their own. One thread that takes a round through all its
 * stages sleeps least and keeps its caches warm, so they share it for as long as none holds up the others.
 */
final class Sharing {
    /** A turn that is longer than a round has made the others miss one. */
    static final long LONG_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long CALM_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** On a busier thread, a round's last stage meets the next one's first, and a hiccup takes long to make up. See journal 980. */
    private static final double FULL = 0.62;

    private static final double ROOMY = 0.55;

    private record Load(ActorRunner actor, double share) {}

    private final Workload loop;
    private final List<ActorRunner> actors;
    private final Map<Workload, Long> seenNanos = new HashMap<>();
    private long reviewedNanos = System.nanoTime();

    Sharing(Workload loop, List<ActorRunner> actors) {
        this.loop = loop;
        this.actors = actors;
    }

    /** Follows each pass of the loop. */
    void review(long nowNanos) {
        for (int i = 0; i < actors.size(); i++) {
            if (!actors.get(i).isApart() && !isCalm(actors.get(i), nowNanos)) {
                actors.get(i).goApart();
            }
        }
        if (nowNanos - reviewedNanos >= REVIEW_NANOS) {
            balance(nowNanos);
            reviewedNanos = nowNanos;
        }
    }

    /** Sends the busiest away from a full loop until it has room, or takes back the idlest if it fits. */
    private void balance(long nowNanos) {
        double load = shareOf(loop, nowNanos);
        List<Load> idlestFirst = actors.stream()
                .map(actor -> new Load(actor, shareOf(actor.workload, nowNanos)))
                .sorted(Comparator.comparingDouble(Load::share))
                .toList();
        if (load <= FULL) {
            double spare = ROOMY - load;
            idlestFirst.stream()
                    .filter(each -> each.actor.isApart() && each.share < spare && isCalm(each.actor, nowNanos))
                    .findFirst()
                    .ifPresent(each -> each.actor.recall());
            return;
        }
        for (int i = idlestFirst.size() - 1; i >= 0 && load > ROOMY; i--) {
            Load busiest = idlestFirst.get(i);
            if (!busiest.actor.isApart() && busiest.share > 0) {
                busiest.actor.goApart();
                load -= busiest.share;
            }
        }
    }

    private static boolean isCalm(ActorRunner actor, long nowNanos) {
        return !actor.hadLongTurnSince(nowNanos - CALM_NANOS);
    }

    private double shareOf(Workload workload, long nowNanos) {
        long workedNanos = workload.workedNanos();
        Long before = seenNanos.put(workload, workedNanos);
        return (double) (workedNanos - (before == null ? 0 : before)) / (nowNanos - reviewedNanos);
    }
}

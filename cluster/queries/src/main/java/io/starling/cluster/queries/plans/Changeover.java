package io.starling.cluster.queries.plans;

import io.starling.cluster.env.Env;
import io.starling.cluster.queries.hosts.Twins;
import io.starling.cluster.timeline.Timeline;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides between a mirror and parts for each nearest plan that is placed, and has those placed again that are on the wrong
 * side. Such a plan is interrupted as after a lost host, and is never answered from both, so no choice makes an answer wrong.
 */
final class Changeover {
    /** A few milliseconds' work, in parts or guests. */
    private static final int WORK_PER_TURN = 4000;

    private static final int LOOKS_PER_WORK = 10;

    /** Longer than a failover. One review may find that after a pause of the gateway, so it takes two. */
    private static final long LATE_MICROS = TimeUnit.MILLISECONDS.toMicros(300);

    private static final int REVIEWS_TO_BE_LATE = 2;

    /** The guests of a late mirror are visited this many times as often. */
    private static final int HURRY = 10;

    private static final int NO_PASS = Integer.MAX_VALUE;

    private final Env env;
    private final Timeline timeline;
    private final Placer placer;
    private final Mirrors mirrors;

    /** How far a pass over all parts has come, which looks for plans that a mirror can now take. */
    private int slot = NO_PASS;

    private long reviewedNanos;

    Changeover(Env env, Timeline timeline, Placer placer) {
        this.env = env;
        this.timeline = timeline;
        this.placer = placer;
        mirrors = placer.mirrors;
        reviewedNanos = env.nanos();
    }

    /** The mirror for a nearest plan that is being placed and reaches these boxes, or null if it needs parts. */
    @Nullable
    Mirror choose(Plan plan, List<Twins> boxes) {
        Mirror mirror = mirrors.readyFor(plan);
        if (mirror == null || !suits(mirror, plan, boxes)) {
            return null;
        }
        mirror.usedNanos = env.nanos();
        credit(plan, mirror, boxes.size());
        return mirror;
    }

    /** Such a plan needs so many parts. Those that a scout spares it are no reason for a mirror. */
    void onParts(Plan plan, int parts) {
        credit(plan, mirrors.readyFor(plan), parts);
    }

    /**
     * Whether a nearest plan that a region has put off should go to the mirror of a district. It must search again anyway, and
     * all the gateways together have more time for that than the few hosts of a shortage.
     */
    boolean relievesHostOf(Plan plan) {
        Mirror mirror = mirrors.readyFor(plan);
        return mirror != null && !mirror.district.isGlobe() && !isLate(mirror);
    }

    /** Sends some guests away from closed mirrors, and some plans to new ones. Returns whether more wait for that. */
    boolean turn(Publisher publisher) {
        boolean unfinished = false;
        for (int i = mirrors.all.size() - 1; i >= 0; i--) {
            Mirror mirror = mirrors.all.get(i);
            if (mirror.isClosed()) {
                unfinished |= empty(mirror, publisher);
            } else if (mirror.isReady() && !mirror.announced) {
                mirror.announced = true;
                mirror.usedNanos = env.nanos();
                slot = 0;
            }
        }
        PartTable table = placer.table;
        for (int left = LOOKS_PER_WORK * WORK_PER_TURN; left > 0 && slot < table.slots(); slot++, left--) {
            Plan plan = table.routeAt(slot) == null ? null : table.plan(slot);
            if (plan != null && plan.firstPart == slot && wantsMirror(plan)) {
                left -= LOOKS_PER_WORK * plan.parts;
                publisher.interrupt(plan, Upset.MIRRORED);
            }
        }
        slot = slot < table.slots() ? slot : NO_PASS;
        return unfinished;
    }

    /** Visits some guests. Each earns as if it were placed, and one that would not come here then leaves. */
    void review(Publisher publisher) {
        double spanNanos = (double) (env.nanos() - reviewedNanos);
        reviewedNanos = env.nanos();
        int left = WORK_PER_TURN;
        for (Mirror mirror : mirrors.all) {
            if (!mirror.isReady()) {
                continue;
            }
            boolean behind = timeline.newest() - mirror.source.exactThrough() > LATE_MICROS;
            mirror.announced &= behind || !isLate(mirror);
            mirror.lateReviews = behind ? mirror.lateReviews + 1 : 0;
            double laps = spanNanos / mirror.lapNanos();
            double share = Math.min(1, isLate(mirror) ? HURRY * laps : laps);
            int visits = (int) Math.min(left / 2 + 1, Math.ceil(share * mirror.guests.seats()));
            left -= visits;
            for (; visits > 0; visits--) {
                visit(mirror, mirror.guests.visitNext(), publisher);
            }
        }
    }

    private void credit(Plan plan, @Nullable Mirror ready, int parts) {
        if (ready == null || !ready.district.isGlobe()) {
            mirrors.onPlacedWithout(plan.search, parts);
        }
    }

    private void visit(Mirror mirror, @Nullable Plan guest, Publisher publisher) {
        if (guest != null && guest.isPlaced()) {
            List<Twins> boxes = placer.boxesWithinReach(guest);
            mirror.earn(boxes.size());
            if (!suits(mirror, guest, boxes)) {
                publisher.interrupt(guest, Upset.MIRRORED);
            }
        }
    }

    /**
     * A guest waits for every host, and takes the gateway's time. So a plan that is known to need only its own box has a
     * part there, and while the mirror is late, so has each plan whose own hosts are not.
     */
    private boolean suits(Mirror mirror, Plan plan, List<Twins> boxes) {
        if (isLate(mirror) && !boxes.isEmpty()) {
            long now = env.nanos();
            if (boxes.stream()
                    .allMatch(box -> box.choose(mirror.source.salt, now).link.isAtEase(now))) {
                return false;
            }
        }
        return boxes.size() != 1
                || (mirror.district.isGlobe()
                        ? plan.exploring && plan.clearMeters < plan.search.limitMeters
                        : isPutOff(plan));
    }

    private boolean isPutOff(Plan plan) {
        return plan.parts > 0 && plan.unbegunParts == 0 && !placer.snapshots.isWhole(plan);
    }

    private boolean wantsMirror(Plan plan) {
        return (plan.parts > 1 || plan.scout != null) && plan.isPlaced() && mirrors.readyFor(plan) != null;
    }

    /** Returns whether it has guests left. */
    private boolean empty(Mirror mirror, Publisher publisher) {
        for (int left = WORK_PER_TURN; left > 0 && mirror.guests.size() > 0; left--) {
            Plan guest = mirror.guests.visitNext();
            if (guest != null) {
                publisher.interrupt(guest, Upset.MIRRORED);
                placer.clear(guest, Plan.State.WAITING);
            }
        }
        if (mirror.guests.size() > 0) {
            return true;
        }
        mirror.free();
        mirrors.all.remove(mirror);
        return false;
    }

    private static boolean isLate(Mirror mirror) {
        return mirror.lateReviews >= REVIEWS_TO_BE_LATE;
    }
}

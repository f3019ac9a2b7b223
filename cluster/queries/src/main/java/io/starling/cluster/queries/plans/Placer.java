package io.starling.cluster.queries.plans;

import static io.starling.cluster.queries.plans.PartTable.NONE;

import io.starling.cluster.env.Env;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.parts.PartIds;
import io.starling.cluster.queries.hosts.HostLink;
import io.starling.cluster.queries.hosts.Hosts;
import io.starling.cluster.queries.hosts.RegionMap;
import io.starling.cluster.queries.hosts.Route;
import io.starling.cluster.queries.hosts.Twins;
import io.starling.cluster.queries.limits.Commons;
import io.starling.cluster.timeline.Reported;
import io.starling.cluster.timeline.Timeline;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/** Interrupts plans and places them again. Only the parts that must change do. */
final class Placer {
    /** Regions remember what has changed for a little longer than this. */
    private static final long LONGEST_RESUME_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    final PartTable table = new PartTable();
    final PartSnapshots snapshots = new PartSnapshots(table);
    final PlacingQueue queue = new PlacingQueue();
    final Reach reach;
    final Backlogs backlogs;
    final Parts parts;
    final FirstResults firstResults;
    final Scouts scouts;
    final Mirrors mirrors;
    final Changeover changeover;

    /** Takes a waiting plan that was let in with a mirror's help, and whose parts would overdraw its room. */
    private final Consumer<Plan> onLackOfRoom;

    private final Env env;
    private final Hosts hosts;
    private final Timeline timeline;
    private final DoubleConsumer replans;
    private final Map<Upset, DoubleConsumer> upsets = new EnumMap<>(Upset.class);
    private final Expeditions expeditions = new Expeditions();
    private final Parts.Router router = this::routeFor;

    Placer(Env env, Hosts hosts, Timeline timeline, Commons commons, Consumer<Plan> onLackOfRoom) {
        this.onLackOfRoom = onLackOfRoom;
        reach = new Reach(commons);
        backlogs = new Backlogs(commons);
        this.env = env;
        this.hosts = hosts;
        this.timeline = timeline;
        scouts = new Scouts(env, this, commons);
        mirrors = new Mirrors(env, hosts, timeline, this, commons);
        changeover = new Changeover(env, timeline, this);
        parts = new Parts(env, table);
        firstResults =
                new FirstResults(table, parts, commons.count(Commons.Count.ASKERS_OF_FIRST_RESULTS), env.nanos());
        replans = env.meters().counter("replans_total", "Plans placed again: to widen, narrow, move or recover them.");
        for (Upset upset : Upset.values()) {
            upsets.put(upset, upset.counter(env.meters()));
        }
    }

    /** Stops a plan's results. Its reader has had all its changes before the snapshot. */
    void pause(Plan plan, long snapshot) {
        if (plan.isLive()) {
            plan.exactAt = snapshots.exactBefore(plan, snapshot);
            untie(plan);
            plan.onInterrupted(plan.exactAt);
        }
    }

    /** The same, for a reader who has no more use for the result. */
    void untie(Plan plan) {
        if (plan.isLive()) {
            plan.enter(Plan.State.STARTING);
            if (plan.mirror == null) {
                table.closeShortcut(plan.firstPart);
            }
            for (HostLink host : snapshots.hosts(plan)) {
                plan.onUntied(host.reported);
            }
            Reported voucher = plan.voucher();
            if (voucher != null) {
                plan.onUntied(voucher);
            }
        }
    }

    /** Pauses the plan, and sees to it that it is placed again. */
    void interrupt(Plan plan, long snapshot, Upset upset) {
        pause(plan, snapshot);
        if (plan.isPlaced()) {
            Regrets.onUpset(plan, upset);
            replans.accept(1);
            Objects.requireNonNull(upsets.get(upset)).accept(1);
        }
        enqueue(plan);
    }

    void enqueue(Plan plan) {
        plan.enter(Plan.State.WAITING);
        queue.add(plan);
    }

    /** Takes away all its parts, or its seat in a mirror. It is not live. */
    void clear(Plan plan, Plan.State state) {
        plan.merge = null;
        leaveMirror(plan);
        scouts.dismiss(plan);
        parts.endAll(plan);
        backlogs.clear(plan);
        plan.enter(state);
        plan.charge();
    }

    /** Forgets plans that have ended while they waited, and frees idle memory. */
    void tidy() {
        backlogs.tidy();
        firstResults.tidy();
        scouts.tidy();
        queue.tidy();
        expeditions.tidy(env.nanos());
    }

    /** Places as many plans as the turn's budget allows. */
    void placeSome(Consumer<Plan> onPlaced) {
        queue.reviewHosts();
        expeditions.review(env.nanos());
        for (Plan plan = next(); plan != null; plan = next()) {
            place(plan, router);
            onPlaced.accept(plan);
        }
    }

    private @Nullable Plan next() {
        Plan waited = queue.hasBudget() ? expeditions.next() : null;
        return waited != null ? waited : queue.next();
    }

    /** Places a waiting plan at once, and in this region if it needs that box. */
    void placeIn(Plan plan, Route wanted) {
        place(
                plan,
                (same, twins, present) ->
                        wanted.isServing() && wanted.box.equals(twins.box()) ? wanted : routeFor(plan, twins, present));
    }

    private void place(Plan plan, Parts.Router routes) {
        boolean shedsParts = plan.wastefulChanges > 0 && plan.parts > 1 && plan.exactAt != 0;
        boolean untried = plan.reachMeters == 0;
        List<Twins> boxes =
                plan.search.isNearest() ? surround(plan) : hosts.map().tile(plan.boxesNeeded());
        if (plan.search.isNearest() && !(plan instanceof Scout)) {
            Mirror mirror = changeover.choose(plan, boxes);
            if (mirror != null) {
                placeInMirror(plan, mirror);
                return;
            }
            leaveMirror(plan);
            if (untried && plan.once && !plan.search.byRoad && !hosts.isClusterLate()) {
                reach.beBold(plan);
                boxes = surround(plan);
            }
            boxes = relieve(plan, boxes);
            changeover.onParts(plan, boxes.size());
        }
        if (boxes.isEmpty() || table.size() + boxes.size() > PartIds.SLOTS) {
            clear(plan, Plan.State.WAITING);
            queue.onPlaced(plan);
            queue.awaitMap(plan);
            return;
        }
        if (plan.search.isNearest() && !expeditions.admits(plan, boxes.size(), env.nanos())) {
            clear(plan, Plan.State.WAITING);
            queue.onPlaced(plan);
            return;
        }
        if (!hasRoomFor(plan, boxes.size())) {
            queue.onPlaced(plan);
            onLackOfRoom.accept(plan);
            return;
        }
        plan.homeless = false;
        parts.fit(plan, boxes, routes);
        queue.onPlaced(plan);
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            if (!table.route(part).link.takesOrders()) {
                queue.await(table.route(part).link, plan);
                plan.charge();
                return;
            }
        }
        plan.enter(Plan.State.STARTING);
        if (plan instanceof Scout) {
            startScout(plan);
        } else if (plan.search.isNearest()) {
            startNearest(plan, shedsParts);
        } else {
            startArea(plan);
        }
        plan.charge();
    }

    /** Any other plan grows as it needs to. */
    private static boolean hasRoomFor(Plan plan, int boxes) {
        QueryRoom room = plan.audience.room();
        long moreBytes = (long) (boxes - Math.max(1, plan.parts)) * plan.search.partBytes;
        if (plan.trouble != null && plan.trouble.isLackOfRoom()) {
            // It may have half of what queries may pass the limit by, since those on borders need that in a full room.
            return moreBytes <= Math.max(0, room.spareBytes(false) - room.limitBytes() / 8);
        }
        // As for a large query, since their merges will grow too.
        return !plan.homeless || room.fits(moreBytes, true);
    }

    /** Its reader gets a reset, at no snapshot before one at which it was exact. */
    private void placeInMirror(Plan plan, Mirror mirror) {
        queue.onPlaced(plan);
        if (!mirror.equals(plan.mirror)) {
            clear(plan, Plan.State.WAITING);
        }
        plan.floor = Math.max(plan.floor, plan.exactAt);
        plan.exactAt = 0;
        mirrors.admit(mirror, plan);
        plan.enter(Plan.State.STARTING);
        plan.charge();
    }

    private static void leaveMirror(Plan plan) {
        if (plan.mirror != null) {
            plan.mirror.guests.remove(plan);
            plan.mirror = null;
            plan.homeless = !plan.once;
            plan.floor = Math.max(plan.floor, plan.exactAt);
        }
    }

    /** The boxes within a nearest query's ideal reach, or none if that touches a hole. */
    List<Twins> boxesWithinReach(Plan plan) {
        return plan.idealMeters == Double.POSITIVE_INFINITY && plan.search.confines == null
                ? hosts.map().tileGlobe()
                : hosts.map().tile(plan.boxesNeeded());
    }

    /** Returns the same for one that is being placed, and notes how far all others are. */
    private List<Twins> surround(Plan plan) {
        RegionMap map = hosts.map();
        Twins home = map.at(plan.lonE7, plan.latE7);
        double insideMeters = home == null
                ? -1
                : Surroundings.metersInside(home.box(), plan.lonE7, plan.latE7) - plan.search.travelMeters();
        Scout scout = scouts.readyFor(plan);
        if (scout != null && home != null) {
            Reach.consult(plan, scout, home.box());
        }
        List<Twins> boxes = home != null && insideMeters >= plan.idealMeters ? List.of(home) : boxesWithinReach(plan);
        plan.reachMeters = plan.idealMeters;
        plan.wastefulChanges = 0;
        plan.clearMeters =
                map.isCoveredBy(boxes.size()) ? Double.POSITIVE_INFINITY : Math.max(insideMeters, plan.idealMeters);
        return boxes;
    }

    /** Returns those of the boxes for which it has no scout's word. */
    private List<Twins> relieve(Plan plan, List<Twins> boxes) {
        List<Twins> fewer = scouts.relieve(plan, hosts.map(), boxes.size());
        if (fewer == null) {
            scouts.dismiss(plan);
        }
        return fewer == null ? boxes : fewer;
    }

    private void startScout(Plan plan) {
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            if (table.state(part) == PartTable.State.UNSENT) {
                table.setReachMeters(part, Double.POSITIVE_INFINITY);
                parts.send(part);
            }
        }
    }

    /**
     * Its reader needs a reset unless the members were merged before and still are.
     *
     * @param keepsMerge even with one part, which then need not start again
     */
    private void startNearest(Plan plan, boolean keepsMerge) {
        boolean alone = plan.parts == 1 && plan.scout == null && !keepsMerge;
        NearestMerge merge = alone ? null : plan.merge;
        boolean overfull = merge != null && merge.horizonMeters() < Double.POSITIVE_INFINITY;
        if (merge == null) {
            plan.exactAt = 0;
            backlogs.clear(plan);
            plan.merge = alone ? null : new NearestMerge();
        } else {
            merge.forgetHorizon();
        }
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            boolean unsent = table.state(part) == PartTable.State.UNSENT;
            if (unsent || merge == null || (overfull && table.count(part) > 0) || !Reach.canStay(plan, table, part)) {
                parts.renew(part);
                table.setReachMeters(part, Reach.ofPart(plan, table.route(part).box));
                parts.send(part);
            }
        }
    }

    /** A part that resumes counts only the difference, so an area that counts always starts over. No region remembers ages. */
    private void startArea(Plan plan) {
        boolean resumes = plan.exactAt != 0
                && !plan.search.counts
                && !plan.search.heedsAges
                && timeline.lagNanos(plan.exactAt, env.nanos()) < LONGEST_RESUME_NANOS;
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            if (!resumes) {
                parts.withdraw(part);
            } else if (table.state(part) == PartTable.State.UNSENT) {
                parts.send(part);
            }
        }
        if (!resumes) {
            plan.exactAt = 0;
            plan.pieceBytes = 0;
            backlogs.clear(plan);
            firstResults.start(plan);
        }
    }

    /**
     * A part stays where it is unless it must leave. {@link Migration} takes it where it belongs. A mirror's source goes there
     * with all its parts at once, since each move may start it over.
     */
    private Route routeFor(Plan plan, Twins twins, @Nullable Route present) {
        if (plan instanceof MirrorSource) {
            return twins.choose(plan.salt, env.nanos());
        }
        if (present != null && present.isServing() && !present.link.isAvoided()) {
            return present;
        }
        long now = env.nanos();
        Twins able = plan.among(twins, now);
        Route chosen = able.choose(plan.salt, now);
        if (present != null && present.isServing() && !chosen.link.delay.outruns(present.link.delay, now)) {
            return present;
        }
        return plan.isAwaited() ? able.quickerThan(chosen, now) : chosen;
    }
}

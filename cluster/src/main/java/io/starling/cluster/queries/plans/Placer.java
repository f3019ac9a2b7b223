package io.starling.cluster.queries.plans;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Env;
import io.starling.cluster.queries.hosts.Hosts;
import io.starling.cluster.queries.hosts.Route;
import io.starling.cluster.queries.hosts.Timeline;
import io.starling.cluster.queries.hosts.Twins;
import io.starling.cluster.region.PartIds;
import io.starling.cluster.wire.Install;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/** Gives plans their parts, and takes them away. Only the parts that must change do. */
final class Placer {
    /** Regions remember what has changed for a little longer than this. */
    private static final long LONGEST_RESUME_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    final PartTable table = new PartTable();

    /** The standing nearest queries, which equal ones join. */
    final Map<Search, Plan> shared = new HashMap<>();

    private final Env env;
    private final Hosts hosts;
    private final Timeline timeline;
    private final AreaCutter cutter;
    private final DoubleConsumer replans;
    private final ArrayDeque<Plan> waiting = new ArrayDeque<>();
    private final Set<Plan> awaitingMap = new LinkedHashSet<>();
    private final Set<Audience> paced = new LinkedHashSet<>();
    private int borderPlans;

    Placer(Env env, Hosts hosts, Timeline timeline) {
        this.env = env;
        this.hosts = hosts;
        this.timeline = timeline;
        cutter = new AreaCutter(env, this::install);
        replans = env.meters().counter("replans_total", "Plans placed again: to widen, narrow, move or recover them.");
    }

    int borderPlans() {
        return borderPlans;
    }

    /** Stops a plan's results. Its readers have had all its changes before the snapshot. */
    void pause(Plan plan, long snapshot) {
        if (plan.state == Plan.State.LIVE) {
            plan.exactAt = plan.exactBefore(snapshot);
            table.closeShortcut(plan.parts[0]);
            plan.interruptReaders();
        }
    }

    /** Pauses the plan, and sees to it that it is placed again. */
    void interrupt(Plan plan, long snapshot) {
        pause(plan, snapshot);
        if (plan.isPlaced()) {
            replans.accept(1);
        }
        enqueue(plan);
    }

    /** The same, and its readers will get a reset. */
    void restart(Plan plan, long snapshot) {
        interrupt(plan, snapshot);
        plan.exactAt = 0;
    }

    void enqueue(Plan plan) {
        plan.enter(Plan.State.WAITING);
        if (!plan.queuedToPlace) {
            plan.queuedToPlace = true;
            if (plan.once) {
                waiting.addFirst(plan);
            } else {
                waiting.addLast(plan);
            }
        }
    }

    /** The plan is not live. */
    void clear(Plan plan, Plan.State state) {
        plan.merge = null;
        for (Part part : plan.parts) {
            end(part);
        }
        setParts(plan, Plan.NO_PARTS);
        plan.backlog.clear();
        plan.enter(state);
        plan.charge();
    }

    /** The plan has no readers left. */
    void end(Plan plan) {
        if (!plan.once && plan.search.isNearest()) {
            shared.remove(plan.search, plan);
        }
        clear(plan, Plan.State.ENDED);
    }

    void end(Part part) {
        if (part.state != Part.State.ENDED) {
            if (part.installed) {
                part.route.link.drop(part.id);
            }
            if (part.plan.merge != null) {
                part.plan.merge.removePart(PartIds.slot(part.id));
            }
            table.remove(part);
            part.installed = false;
            part.state = Part.State.ENDED;
        }
    }

    void onEndedByHost(Part part) {
        part.installed = false;
        part.route.link.onPartEnded();
    }

    void onMapChanged() {
        awaitingMap.stream().filter(plan -> plan.state == Plan.State.WAITING).forEach(this::enqueue);
        awaitingMap.clear();
    }

    /** Forgets plans that have ended while a hole in the map stayed open. */
    void tidy() {
        awaitingMap.removeIf(plan -> plan.state != Plan.State.WAITING);
    }

    boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    /** Places plans with about this many parts in all. */
    void placeSome(int mostParts, Consumer<Plan> onPlaced) {
        for (int left = mostParts; left > 0 && !waiting.isEmpty(); left--) {
            Plan plan = waiting.remove();
            plan.queuedToPlace = false;
            if (plan.state == Plan.State.WAITING) {
                place(plan);
                left -= Math.max(0, plan.parts.length - 1);
                onPlaced.accept(plan);
            }
        }
    }

    void wantPull(Part part) {
        part.state = Part.State.AWAITING_PULL;
        part.plan.audience().pace().keepOn(part.plan);
        paced.add(part.plan.audience());
    }

    boolean isPacing() {
        return !paced.isEmpty();
    }

    /** Asks for as much of the areas' first results as is due at this cut. */
    void pace() {
        paced.removeIf(audience -> !audience.pace().serve(audience.firstBytesPerSecond(), env.nanos(), this));
    }

    void send(Part part) {
        if (part.plan.search.largeArea == null) {
            install(part, ByteString.EMPTY);
        } else {
            cutter.cut(part, part.plan.search.largeArea);
        }
    }

    private void place(Plan plan) {
        Search search = plan.search;
        plan.reachMeters = plan.nextReachMeters();
        List<Twins> boxes = hosts.map().tile(search.footprint, plan.reachMeters);
        if (boxes.isEmpty() || !table.hasRoomFor(boxes.size())) {
            clear(plan, Plan.State.WAITING);
            awaitingMap.add(plan);
            return;
        }
        boolean resumes = search.isNearest()
                ? plan.hasMergedParts() && boxes.size() > 1
                : plan.exactAt != 0 && timeline.lagNanos(plan.exactAt, env.nanos()) < LONGEST_RESUME_NANOS;
        // A part that resumes counts only the difference.
        resumes &= !search.counts;
        if (!resumes) {
            startOver(plan, boxes);
        }
        setParts(plan, partsFor(plan, boxes, resumes));
        plan.wanted = List.of();
        plan.enter(Plan.State.STARTING);
        if (resumes || search.isNearest()) {
            for (Part part : plan.parts) {
                if (part.state == Part.State.UNSENT) {
                    send(part);
                }
            }
        } else {
            plan.audience().pace().start(plan);
            paced.add(plan.audience());
        }
        plan.charge();
    }

    private void startOver(Plan plan, List<Twins> boxes) {
        plan.exactAt = 0;
        plan.pieceBytes = 0;
        plan.backlog.clear();
        if (!plan.search.isNearest()) {
            return;
        }
        plan.unbounded = boxes.size() == 1 || plan.blindTries > 0;
        double limitMeters = plan.search.disc().meters();
        if (plan.blindTries > 0
                && boxes.size() == hosts.map().all().size()
                && !hosts.map().tile(plan.search.footprint, limitMeters).isEmpty()) {
            plan.reachMeters = limitMeters;
        }
        plan.clearMeters = boxes.size() > 1
                ? plan.reachMeters
                : Math.max(
                        plan.reachMeters,
                        Reach.clearOfOthers(plan.search, boxes.get(0).box()));
        if (boxes.size() == 1 && plan.readers.size() == 1 && plan.joining == 0) {
            plan.merge = null;
        } else if (plan.merge == null) {
            plan.merge = new NearestMerge();
        } else {
            plan.merge.clear();
        }
    }

    /** A nearest query that starts over in the same region uses its part again, so that the host can move it. */
    private Part[] partsFor(Plan plan, List<Twins> boxes, boolean resumes) {
        @Nullable Part[] old = plan.parts;
        Part[] parts = new Part[boxes.size()];
        for (int i = 0; i < parts.length; i++) {
            Part part = takeOut(old, boxes.get(i), i);
            Route route = routeFor(plan, boxes.get(i), part);
            if (part != null && (!part.route.equals(route) || !(resumes || plan.search.isNearest()))) {
                end(part);
            }
            if (part == null || part.state == Part.State.ENDED) {
                part = new Part(plan, route);
                table.add(part);
            } else if (!resumes) {
                renew(part);
            }
            parts[i] = part;
        }
        for (Part part : old) {
            if (part != null) {
                end(part);
            }
        }
        return parts;
    }

    private void renew(Part part) {
        table.renew(part);
        part.state = Part.State.UNSENT;
        part.begunAt = 0;
        part.whole = false;
    }

    /** Boxes come in the same order each time, so it looks at the same place first. */
    private static @Nullable Part takeOut(@Nullable Part[] parts, Twins twins, int likely) {
        for (int i = 0; i < parts.length; i++) {
            int index = (likely + i) % parts.length;
            Part part = parts[index];
            if (part != null && part.route.box.equals(twins.box())) {
                parts[index] = null;
                return part;
            }
        }
        return null;
    }

    /** A part stays where it is unless it must leave. {@link Migration} takes it where it belongs. */
    private Route routeFor(Plan plan, Twins twins, @Nullable Part old) {
        for (Route route : plan.wanted) {
            if (route.isServing() && route.box.equals(twins.box()) && !twins.hasBetterThan(route)) {
                return route;
            }
        }
        if (old != null && old.route.isServing() && !twins.hasBetterThan(old.route)) {
            return old.route;
        }
        Route chosen = twins.choose(plan.salt);
        return plan.once ? twins.quickerThan(chosen, env.nanos()) : chosen;
    }

    private void install(Part part, ByteString area) {
        Plan plan = part.plan;
        Search search = plan.search;
        Install.Builder install = Install.newBuilder()
                .setPart(part.id)
                .setRegion(part.route.region)
                .setQuery(search.encoded)
                .setUrgent(plan.urgent)
                .setOnce(plan.once && plan.parts.length == 1)
                .setBytes(search.partBytes() + area.size());
        if (search.isNearest()) {
            install.setLonE7(search.disc().lonE7())
                    .setLatE7(search.disc().latE7())
                    .setReachMeters(plan.unbounded ? Double.POSITIVE_INFINITY : plan.reachMeters)
                    .setLineage(plan.lineage);
        } else {
            install.setMoves(search.moves).setPolygons(area).setSince(plan.exactAt);
        }
        part.route.link.install(install.build(), part.installed);
        part.installed = true;
        part.state = Part.State.SENT;
        if (!area.isEmpty()) {
            part.areaBytes = area.size();
            plan.charge();
        }
    }

    private void setParts(Plan plan, Part[] parts) {
        if (!plan.once) {
            borderPlans += (parts.length > 1 ? 1 : 0) - (plan.parts.length > 1 ? 1 : 0);
        }
        plan.parts = parts;
    }
}

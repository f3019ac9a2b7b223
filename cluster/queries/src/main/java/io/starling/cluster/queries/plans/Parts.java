package io.starling.cluster.queries.plans;

import static io.starling.cluster.queries.plans.PartTable.NONE;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Env;
import io.starling.cluster.parts.Install;
import io.starling.cluster.queries.hosts.Route;
import io.starling.cluster.queries.hosts.Twins;
import io.starling.model.geo.Box;
import io.starling.model.geo.Polygons;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts and ends parts at their hosts, and keeps each plan's list of them. */
final class Parts {
    /** Says where a plan's part in one box should be. */
    interface Router {
        /** It is in the present region now, if that is not null. */
        Route routeFor(Plan plan, Twins twins, @Nullable Route present);
    }

    private final PartTable table;
    private final AreaCutter cutter;
    private final Install install = new Install();
    private int borderPlans;

    Parts(Env env, PartTable table) {
        this.table = table;
        cutter = new AreaCutter(env, table, this::install);
    }

    /** The standing queries with several parts. */
    int borderPlans() {
        return borderPlans;
    }

    /** Gives the plan one part in each box. Those that it has stay as they are, unless they must go elsewhere. */
    void fit(Plan plan, List<Twins> boxes, Router router) {
        int first = NONE;
        int last = NONE;
        for (int i = 0; i < boxes.size(); i++) {
            int part = takeOut(plan, boxes.get(i).box());
            Route route = router.routeFor(plan, boxes.get(i), part == NONE ? null : table.route(part));
            if (part == NONE) {
                part = table.add(plan, route);
            } else if (!route.equals(table.route(part))) {
                withdraw(part);
                table.reroute(part, route);
            }
            if (last == NONE) {
                first = part;
            } else {
                table.setNext(last, part);
            }
            table.setNext(part, NONE);
            last = part;
        }
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            withdraw(part);
            table.remove(part);
        }
        plan.firstPart = first;
        setCount(plan, boxes.size());
    }

    /** Its plan is not placed. */
    void end(int part) {
        Plan plan = table.plan(part);
        takeOut(plan, table.route(part).box);
        withdraw(part);
        table.remove(part);
        setCount(plan, plan.parts - 1);
    }

    void endAll(Plan plan) {
        while (plan.firstPart != NONE) {
            end(plan.firstPart);
        }
    }

    /** Ends it at its host, and makes it unsent. */
    void withdraw(int part) {
        if (table.isInstalled(part)) {
            table.setInstalled(part, false);
            table.route(part).link.drop(table.id(part));
        }
        renew(part);
    }

    /** Makes it unsent. The caller must send it at once, since its host could not be told to drop it. */
    void renew(int part) {
        NearestMerge merge = table.plan(part).merge;
        if (merge != null) {
            merge.removePart(part);
        }
        table.renew(part);
    }

    void send(int part) {
        Polygons area = table.plan(part).search.largeArea;
        if (area == null) {
            install(part, table.plan(part).search.confinesBytes);
        } else {
            cutter.cut(part, area);
        }
    }

    void pull(int part) {
        table.enter(part, PartTable.State.BEGUN);
        table.route(part).link.pull(table.id(part));
    }

    private void install(int part, ByteString area) {
        Plan plan = table.plan(part);
        Search search = plan.search;
        install.part = table.id(part);
        install.region = table.route(part).region;
        install.lean = plan.audience.takesLeanMoves() && !search.byRoad; // A cost travels with the state.
        plan.namesLeavers = plan.parts > 1 && !search.isNearest() && !search.counts;
        install.namesLeavers = plan.namesLeavers;
        install.urgent = plan.urgent;
        install.once = plan.once && plan.parts == 1 && plan.scout == null;
        install.chargedBytes = search.partBytes + area.size();
        install.nearest = search.isNearest();
        install.tags = plan instanceof TagScout;
        install.sameQuery = search.isNearest() && !install.tags && table.isInstalled(part);
        install.lonE7 = plan.lonE7;
        install.latE7 = plan.latE7;
        install.reachMeters = table.reachMeters(part);
        install.moves = search.moves;
        install.since = plan.exactAt;
        table.setInstalled(part, true);
        table.route(part).link.install(install, search.encoded, area);
        table.enter(part, PartTable.State.SENT);
        if (!area.isEmpty()) {
            table.setAreaBytes(part, area.size());
            plan.charge();
        }
    }

    /** Takes the part in this box out of the list. Boxes come in the same order each time, so it is mostly the first. */
    private int takeOut(Plan plan, Box box) {
        for (int before = NONE, part = plan.firstPart; part != NONE; before = part, part = table.next(part)) {
            if (table.route(part).box.equals(box)) {
                if (before == NONE) {
                    plan.firstPart = table.next(part);
                } else {
                    table.setNext(before, table.next(part));
                }
                return part;
            }
        }
        return NONE;
    }

    private void setCount(Plan plan, int parts) {
        if (!plan.once) {
            borderPlans += (parts > 1 ? 1 : 0) - (plan.parts > 1 ? 1 : 0);
        }
        plan.parts = parts;
    }
}

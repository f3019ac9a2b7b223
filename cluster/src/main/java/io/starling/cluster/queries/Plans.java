package io.starling.cluster.queries;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Install;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Starts and ends the plans of standing queries. */
final class Plans {
    /** Half of what part ids can tell apart, and more than a gateway's memory would hold. */
    private static final int MOST_PARTS = 1 << 23;

    private static final int SPARE_MERGES = 4096;
    private static final int SPARE_MERGE_BYTES = 8192;

    final PartTable parts = new PartTable();
    final Shortcuts shortcuts = new Shortcuts();
    final LargeResults largeResults = new LargeResults();
    /** The quiet plans. */
    final Set<Plan> understudies = new LinkedHashSet<>();

    final Pieces pieces = new Pieces();
    final Reach reach;

    private final Env env;
    private final Hosts hosts;
    private final Freshness freshness;
    private final QueryMemory memory;
    private final DoubleConsumer planCounter;

    /** A merge lives as long as its query stays put, which is long enough for the collector to copy it many times. */
    private final ArrayDeque<NearestMerge> spareMerges = new ArrayDeque<>();

    private int borderPlans;

    Plans(Env env, Hosts hosts, Freshness freshness, Reach reach, QueryMemory memory) {
        this.memory = memory;
        this.env = env;
        this.hosts = hosts;
        this.freshness = freshness;
        this.reach = reach;
        planCounter = env.meters()
                .counter("replans_total", "Plans made for a query that had one: to widen, narrow, move or recover it.");
    }

    int borderPlans() {
        return borderPlans;
    }

    /**
     * Starts the query's next plan. The query has had its read barrier.
     *
     * @return the parts installed, or 0 if the query must wait for another map
     */
    int start(StandingQuery query) {
        end(query.next);
        Search search = query.search;
        if (query.reachMeters < 0) {
            query.reachMeters = reach.guess(search);
        } else {
            planCounter.accept(1);
        }
        List<Route> routes = hosts.map().tile(search.footprint(), query.reachMeters, query.salt());
        if (routes.isEmpty() || parts.size() > MOST_PARTS) {
            return 0;
        }
        Plan plan = planFor(query, routes);
        plan.begin(routes, env.nanos());
        boolean onePart = routes.size() == 1;
        ByteString encoded = search.encoded();
        for (Part part : plan.parts) {
            parts.onBegun(part);
            part.route.link.standingParts++;
            Install.Builder install = Search.install(encoded, part.id, part.route, onePart, plan.reachMeters);
            part.route.link.install(
                    install.setMoves(query.moves).setQuiet(plan.quiet).build(), freshness.floor());
        }
        if (!onePart) {
            borderPlans++;
            memory.addParts(query, routes.size() - 1);
        }
        if (onePart || !search.nearest()) {
            dropMerge(plan);
        } else if (plan.merge == null) {
            plan.merge = spareMerges.isEmpty() ? new NearestMerge() : spareMerges.removeLast();
        }
        if (plan.quiet) {
            understudies.add(plan);
        }
        query.next = plan;
        return routes.size();
    }

    /** The plan becomes its query's spare. */
    void end(@Nullable Plan plan) {
        if (plan == null) {
            return;
        }
        plan.ended = true;
        largeResults.drop(plan);
        if (plan.quiet) {
            understudies.remove(plan);
        }
        for (Part part : plan.parts) {
            HostLink link = part.route.link;
            pieces.release(part);
            shortcuts.close(part);
            if (part.route.state != Route.State.CLOSED) {
                link.drop(part.id);
            }
            parts.onEnded(part);
            if (--link.standingParts == 0) {
                link.onLastStandingPartEnded();
            }
        }
        StandingQuery query = plan.query;
        if (plan.parts.length > 1) {
            borderPlans--;
            memory.addParts(query, 1 - plan.parts.length);
        }
        if (plan.merge != null) {
            plan.merge.clear();
            if (plan.merge.capacityBytes() > SPARE_MERGE_BYTES) {
                plan.merge = null;
            }
        }
        if (plan.published) {
            query.active = null;
        } else {
            query.next = null;
        }
        dropSpare(query);
        query.spare = plan;
    }

    void endBoth(StandingQuery query) {
        end(query.next);
        end(query.active);
    }

    void dropSpare(StandingQuery query) {
        Plan spare = query.spare;
        if (spare != null) {
            query.spare = null;
            dropMerge(spare);
            for (Part part : spare.parts) {
                parts.remove(part);
            }
        }
    }

    /** Ends a plan that cannot go on, and sees to it that another follows. */
    void abandon(Plan plan) {
        StandingQuery query = plan.query;
        end(plan);
        if (plan.published) {
            query.stream.markLate(query);
            if (query.next != null && query.next.quiet) {
                end(query.next);
            }
        }
        if (query.next == null) {
            query.stream.wantPlan(query);
        }
    }

    void abandonAll(Predicate<Route> broken) {
        parts.forEach(broken, part -> abandon(part.plan));
    }

    private Plan planFor(StandingQuery query, List<Route> routes) {
        Plan spare = query.spare;
        if (spare != null && spare.parts.length == routes.size()) {
            query.spare = null;
            return spare;
        }
        dropSpare(query);
        Plan plan = new Plan(query, routes);
        for (Part part : plan.parts) {
            parts.add(part);
            shortcuts.add(part);
        }
        return plan;
    }

    private void dropMerge(Plan plan) {
        if (plan.merge != null && spareMerges.size() < SPARE_MERGES) {
            spareMerges.add(plan.merge);
        }
        plan.merge = null;
    }
}

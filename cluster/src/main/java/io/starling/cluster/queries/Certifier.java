package io.starling.cluster.queries;

import io.starling.cluster.env.Env;
import io.starling.model.geo.Footprint;
import java.util.concurrent.TimeUnit;

/** Decides whether a standing nearest query's plan reaches far enough for its result to be exact. */
final class Certifier {
    private static final long NARROWING_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Env env;
    private final Plans plans;

    Certifier(Env env, Plans plans) {
        this.env = env;
        this.plans = plans;
    }

    /** Also asks for a better plan when this one is tight or wasteful, and ends a new one that has failed. */
    boolean certify(Plan plan) {
        NearestMerge merge = plan.merge;
        int count = merge == null ? plan.parts[0].count : Math.min(plan.k, merge.size());
        double lastMeters = merge == null ? plan.parts[0].lastMeters : count == 0 ? 0 : merge.meters(count - 1);
        if (count == plan.k && lastMeters >= plan.leastMeters && lastMeters <= plan.mostMeters) {
            return true;
        }
        StandingQuery query = plan.query;
        Search search = query.search;
        double needed = search.neededMeters(count, lastMeters);
        if (merge == null && needed > Reach.tightAbove(search, plan.reachMeters)) {
            extendReach(plan, needed);
        }
        boolean certified = needed <= plan.reachMeters;
        if (certified && !plan.published) {
            query.blindPlans = 0;
            plans.reach.remember(search, needed);
        }
        plan.mostMeters = Reach.tightAbove(search, plan.reachMeters);
        boolean wasteful = merge != null && Reach.farTooWide(search, plan.reachMeters, needed);
        plan.leastMeters = merge == null ? 0 : wasteful ? Double.POSITIVE_INFINITY : needed / 2;
        boolean improvable =
                needed > plan.mostMeters || (wasteful && env.nanos() - plan.madeNanos > NARROWING_AGE_NANOS);
        if (!certified && !plan.published) {
            plans.end(plan);
        }
        if (improvable && (query.next == null || !plan.published) && query.stream.wantPlan(query)) {
            query.reachMeters = count == plan.k
                    ? Reach.ample(search, needed)
                    : Reach.widened(search, plan.reachMeters, ++query.blindPlans);
        }
        return certified;
    }

    /** A plan's only part searches its whole region, so the plan reaches as far as the nearest border. */
    private static void extendReach(Plan plan, double neededMeters) {
        Search search = plan.query.search;
        Footprint footprint = search.footprint();
        double ample = Reach.ample(search, neededMeters);
        if (Search.within(plan.parts[0].route.box, footprint, ample)) {
            plan.reachMeters = Math.max(plan.reachMeters, ample);
        } else if (neededMeters > plan.reachMeters && Search.within(plan.parts[0].route.box, footprint, neededMeters)) {
            plan.reachMeters = neededMeters;
        }
    }
}

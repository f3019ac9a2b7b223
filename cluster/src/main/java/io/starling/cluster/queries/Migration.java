package io.starling.cluster.queries;

/**
 * Moves standing queries off retiring regions and onto new mirrors, a few at a time. The old plan answers until the
 * new one is certified, so nothing is urgent.
 */
final class Migration {
    /** The share of one host that these installs take is what limits the pace. */
    private static final int PARTS_PER_TURN = 100;

    private static final int SLOTS_PER_TURN = 1 << 15;

    private final Hosts hosts;
    private final Plans plans;

    /** The passes over all parts that remain. A change during a pass needs a whole one after it. */
    private int passes;

    private int slot;

    Migration(Hosts hosts, Plans plans) {
        this.hosts = hosts;
        this.plans = plans;
    }

    void onMapChanged() {
        passes = slot == 0 ? 1 : 2;
    }

    boolean unfinished() {
        return passes > 0;
    }

    void turn() {
        int wanted = 0;
        int lastSlot = Math.min(plans.parts.slots(), slot + SLOTS_PER_TURN);
        for (; slot < lastSlot && wanted < PARTS_PER_TURN; slot++) {
            Part part = plans.parts.at(slot, route -> route.state != Route.State.SERVING);
            if (part == null || hosts.map().chooses(part.route, part.plan.query.salt())) {
                continue;
            }
            // A plan that is being replaced may stay. If its successor fails, the next one is made on the new map.
            Plan plan = part.plan;
            if (!plan.published || plan.query.next == null) {
                wanted += plan.parts.length;
                plan.stream.wantPlan(plan.query);
            }
        }
        if (slot == plans.parts.slots()) {
            slot = 0;
            if (--passes == 0) {
                hosts.onMirrorsShared();
            }
        }
    }
}

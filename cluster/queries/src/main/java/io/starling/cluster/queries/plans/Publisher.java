package io.starling.cluster.queries.plans;

import static io.starling.cluster.queries.plans.PartTable.NONE;

import io.starling.api.ChangeBuffer;
import io.starling.api.ChangeReader;
import io.starling.cluster.changes.NetChange;
import io.starling.cluster.parts.PartialEntries;
import io.starling.cluster.queries.hosts.Route;
import io.starling.model.Invariant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns parts' entries into their readers' changes. A plan publishes at each snapshot that all its own hosts have
 * reported, and waits for no other host.
 */
final class Publisher {
    static final int KEPT_CHANGE_BYTES = 1 << 20;
    private static final long NEVER = Long.MAX_VALUE;

    /** This many plans are fetched into the cache together, ahead of their turns. */
    private static final int BATCH = 64;

    final Delivery delivery;

    private final Placer placer;
    private final PartTable table;
    private final PartSnapshots snapshots;
    private final Backlogs backlogs;
    private final NetChange netChange = new NetChange();
    private final PartialEntries.Reader held = new PartialEntries.Reader();
    private final ChangeReader changeReader = new ChangeReader();
    private final ChangeBuffer change = new ChangeBuffer();

    private final Awaiting awaiting = new Awaiting();

    private final ArrayDeque<Audience> withTouched = new ArrayDeque<>();

    /** @param mayNarrow whether there is time to place a plan again that is exact, but reaches too far */
    Publisher(Placer placer, Reach reach, Predicate<Plan> mayNarrow) {
        this.placer = placer;
        delivery = new Delivery(placer, reach, mayNarrow, change);
        table = placer.table;
        snapshots = placer.snapshots;
        backlogs = placer.backlogs;
    }

    /** Takes a change that could not take a shortcut. Returns false if its plan's backlog is now too long. */
    boolean onChange(int part, long snapshot, PartialEntries.Reader entry) {
        Plan plan = table.plan(part);
        if (plan instanceof TagScout scout) {
            scout.onEntry(part, snapshot, entry);
            onPlaced(plan);
            return true;
        }
        boolean passes = plan.isPlaced() && plan.passesThrough();
        boolean begun = table.hasBegun(part);
        if (!plan.search.isNearest()) {
            if (!passes && entry.isReset() && (begun || plan.exactAt != 0)) {
                startOver(plan);
                return true;
            }
            if (!table.isWhole(part)) {
                placer.firstResults.onEntry(part, entry);
            }
        }
        if (!begun) {
            table.begin(part, snapshot);
        }
        if (plan.isLive()) {
            table.addTraffic(part, entry.changeLength(), 2);
        }
        if (passes) {
            table.apply(part, entry);
            delivery.conclude(plan, snapshot, false, entry.bytes(), entry.changeOffset(), entry.changeLength());
            return true;
        }
        backlogs.add(plan, snapshot, entry);
        boolean waitsAnyway = plan.isLive() && plan.awaited != 0 && plan.awaitedAt <= snapshot;
        if (!waitsAnyway && (plan.unbegunParts == 0 || !plan.search.isNearest())) {
            touch(plan);
        }
        if (plan.merge != null && plan.isPlaced() && backlogs.isTooLong(plan, snapshot)) {
            // Its members sum up any number of entries, so it need not keep them for a host that is far behind.
            placer.pause(plan, backlogs.oldest(plan));
            plan.exactAt = 0;
            plan.floor = Math.max(plan.floor, snapshot);
            applyThrough(plan, snapshot);
            backlogs.removeThrough(plan, snapshot);
            plan.charge();
            return true;
        }
        return !backlogs.isTooLong(plan, snapshot);
    }

    /** The other parts' changes would be only half of each crossing, so an area must not wait for the part's reset. */
    void onPutOff(int part) {
        Plan plan = table.plan(part);
        if (!plan.search.isNearest() && !(plan.isPlaced() && plan.passesThrough())) {
            startOver(plan);
        }
    }

    void touch(Plan plan) {
        if (!plan.queuedToPublish) {
            plan.queuedToPublish = true;
            Touched touched = plan.audience.touched();
            if (touched.isEmpty()) {
                plan.audience.onTouched();
            }
            touched.add(plan);
            if (!touched.listed) {
                touched.listed = true;
                withTouched.add(plan.audience);
            }
        }
    }

    /** A plan that has kept all its parts may be able to publish at once. */
    void onPlaced(Plan plan) {
        if (dueFrom(plan) != NEVER) {
            touch(plan);
        }
    }

    /** Takes the number of a host or of a scout. */
    void onReported(int number, long newest) {
        awaiting.release(number, newest, this::touch);
    }

    void tidy(long before) {
        awaiting.tidy(before);
    }

    /** After this, every live reader has all changes up to the newest snapshot that its hosts have in common. */
    void publishAll() {
        while (!withTouched.isEmpty()) {
            Audience audience = withTouched.remove();
            audience.touched().listed = false;
            publish(audience);
        }
    }

    /** The same for one audience. */
    void publish(Audience audience) {
        if (audience.touched().isEmpty()) {
            return;
        }
        long levelAt = audience.levelAt();
        List<Plan> plans = audience.touched().take();
        for (int from = 0; from < plans.size(); from += BATCH) {
            int to = Math.min(plans.size(), from + BATCH);
            fetch(plans, from, to, levelAt != 0);
            for (int i = from; i < to; i++) {
                Plan plan = plans.get(i);
                plan.queuedToPublish = false;
                if (plan.isLive() && backlogs.oldest(plan) == levelAt) {
                    publishAt(plan, levelAt);
                }
                advance(plan);
            }
        }
    }

    /** Publishes what it can, and stops its results. The caller must open or close it. */
    void pause(Plan plan) {
        advance(plan);
        placer.pause(plan, NEVER);
    }

    /** Publishes what it can, and has the plan placed again. Returns false if that has left it idle. */
    boolean interrupt(Plan plan, Upset upset) {
        advance(plan);
        if (plan.state() != Plan.State.IDLE) {
            placer.interrupt(plan, NEVER, upset);
        }
        return plan.state() != Plan.State.IDLE;
    }

    /** The same, and at once in the region if there is one. */
    void relocate(Plan plan, @Nullable Route wanted, Upset upset) {
        if (interrupt(plan, upset) && wanted != null) {
            placer.placeIn(plan, wanted);
            onPlaced(plan);
        }
    }

    /** A region cannot go on from what an area's reader holds, and nobody knows which members were its own. */
    private void startOver(Plan plan) {
        interrupt(plan, Upset.LOST);
        plan.exactAt = 0;
    }

    /** Each pass follows one reference, so that the misses overlap. */
    private void fetch(List<Plan> plans, int from, int to, boolean isLevel) {
        long read = 0;
        for (int i = from; i < to; i++) {
            NearestMerge merge = plans.get(i).merge;
            read += (isLevel ? 0 : plans.get(i).hosts.length)
                    + (merge == null ? 0 : merge.size())
                    + backlogs.oldest(plans.get(i));
        }
        for (int i = from; i < to; i++) {
            NearestMerge merge = plans.get(i).merge;
            read += (merge == null ? 0 : merge.fetch()) + backlogs.fetch(plans.get(i)) + plans.get(i).search.k;
        }
        table.fetched += read;
    }

    private void advance(Plan plan) {
        long published = 0;
        for (long from = dueFrom(plan); from != NEVER; from = dueFrom(plan)) {
            if (from <= published) {
                Invariant.check(false, "A plan that is %s is still due at %d after publishing", plan.state(), from);
            }
            long snapshot = snapshots.commonFrom(plan, from);
            if (snapshot == 0) {
                // Hosts can come to have a new snapshot in common only when the last of them goes on.
                awaiting.add(plan, snapshots.lastNumber(plan), from);
                return;
            }
            publishAt(plan, snapshot);
            published = snapshot;
        }
        plan.awaited = 0;
    }

    /** The oldest snapshot at which the plan may have something to publish. */
    private long dueFrom(Plan plan) {
        if (!plan.isPlaced() || plan.parts == 0) {
            return NEVER;
        }
        long from = backlogs.oldest(plan);
        if (plan.state() == Plan.State.STARTING && (plan.search.isNearest() || plan.exactAt != 0)) {
            // One part's word is worth nothing without the others'.
            if (plan.unbegunParts > 0) {
                return NEVER;
            }
            from = from <= plan.begunAt || snapshots.isWhole(plan) ? plan.begunAt : from;
        }
        return Math.max(from, Math.max(plan.floor, plan.exactAt));
    }

    /**
     * Applies entries to the parts, and to the merge or else the net change.
     *
     * @return whether all were whole, and of parts that are not displaced
     */
    private boolean applyThrough(Plan plan, long snapshot) {
        boolean usual = true;
        NearestMerge merge = plan.merge;
        for (int at = backlogs.first(plan); at != Backlogs.NONE; at = backlogs.next(at)) {
            long writtenAt = backlogs.read(at, held);
            if (writtenAt > snapshot) {
                break;
            }
            int part = table.find(held.part());
            if (part == NONE) {
                continue;
            }
            table.apply(part, held);
            if (plan instanceof Scout) {
                usual &= table.isWhole(part);
                continue;
            }
            usual &= table.isWhole(part) && !table.isDisplaced(part);
            if (merge == null) {
                netChange.add(part, held.changeOffset(), held.changeOffset() + held.changeLength(), writtenAt);
            } else if (!table.isDisplaced(part)) {
                changeReader.open(
                        held.bytes(), held.changeOffset(), held.changeOffset() + held.changeLength(), writtenAt);
                merge.apply(part, changeReader, Reach.mostMembers(plan.search.k));
            }
        }
        return usual;
    }

    private void publishAt(Plan plan, long snapshot) {
        boolean usual = applyThrough(plan, snapshot) && plan.isLive();
        change.begin(snapshot, KEPT_CHANGE_BYTES);
        if (plan.state() == Plan.State.STARTING && plan.exactAt == 0) {
            change.reset();
        }
        if (plan.merge == null) {
            netChange.fold(backlogs.bytes(), plan.search.moves, NetChange.Leavers.NAMELESS, change);
        }
        backlogs.removeThrough(plan, snapshot);
        delivery.conclude(plan, snapshot, usual, change.array(), 0, change.size());
    }
}

package io.starling.cluster.queries.plans;

import static io.starling.cluster.queries.plans.PartTable.NONE;

import io.starling.api.ChangeReader;
import io.starling.api.v1.Change;
import io.starling.cluster.queries.hosts.HostLink;
import io.starling.cluster.queries.hosts.Route;
import io.starling.cluster.region.PartialEntries;
import io.starling.model.Invariant;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns parts' entries into their readers' changes. A plan publishes at each snapshot that all its own hosts have
 * reported, and waits for no other host.
 */
final class Publisher {
    private static final int KEPT_CHANGE_BYTES = 1 << 20;
    private static final long NEVER = Long.MAX_VALUE;

    /** This many plans are fetched into the cache together, ahead of their turns. */
    private static final int BATCH = 64;

    private final Placer placer;
    private final PartTable table;
    private final Frontier frontier;
    private final Backlogs backlogs;
    private final Reach reach;
    private final Predicate<Plan> mayNarrow;
    private final NetChange netChange = new NetChange();
    private final PartialEntries.Reader held = new PartialEntries.Reader();
    private final ChangeReader changeReader = new ChangeReader();
    private final ProtoBuffer change = new ProtoBuffer();

    /** By the number of the host. */
    private final Int2ObjectMap<List<Plan>> awaiting = new Int2ObjectLinkedOpenHashMap<>();

    private final ArrayDeque<Audience> withTouched = new ArrayDeque<>();

    /** @param mayNarrow whether there is time to place a plan again that is exact, but reaches too far */
    Publisher(Placer placer, Reach reach, Predicate<Plan> mayNarrow) {
        this.placer = placer;
        this.reach = reach;
        this.mayNarrow = mayNarrow;
        table = placer.table;
        frontier = placer.frontier;
        backlogs = placer.backlogs;
    }

    /** Takes a change that could not take a shortcut. Returns false if its plan's backlog is now too long. */
    boolean onChange(int part, long snapshot, PartialEntries.Reader entry) {
        Plan plan = table.plan(part);
        boolean passes = plan.isPlaced() && plan.passesThrough();
        boolean begun = table.begunAt(part) != 0;
        if (!plan.search.isNearest()) {
            if (!passes && entry.isReset() && (begun || plan.exactAt != 0)) {
                // The region cannot go on from what the reader holds, and nobody knows which members were its own.
                interrupt(plan, Upset.LOST);
                plan.exactAt = 0;
                return true;
            }
            if (!table.isWhole(part)) {
                plan.audience.pace().onEntry(table, part, entry);
            }
        }
        if (!begun) {
            table.begin(part, snapshot);
        }
        if (plan.once && plan.parts == 1 && entry.kind() == PartialEntries.Kind.WHOLE) {
            placer.parts.onEndedByHost(part);
        }
        if (plan.isLive()) {
            table.addTraffic(part, entry.changeLength(), 2);
        }
        if (passes) {
            table.apply(part, entry);
            conclude(plan, snapshot, false, entry.bytes(), entry.changeOffset(), entry.changeLength());
            return true;
        }
        backlogs.add(plan, snapshot, entry);
        touch(plan);
        if (plan.merge != null && plan.isPlaced() && backlogs.isTooLong(plan, snapshot)) {
            // Its members sum up any number of entries, so it need not keep them for a host that is far behind.
            placer.pause(plan, backlogs.oldest(plan));
            plan.exactAt = 0;
            plan.floor = Math.max(plan.floor, snapshot);
            applyThrough(plan, snapshot);
            backlogs.removeThrough(plan, snapshot);
            return true;
        }
        return !backlogs.isTooLong(plan, snapshot);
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

    void onReported(HostLink link) {
        List<Plan> plans = awaiting.remove(link.number);
        for (int i = 0; plans != null && i < plans.size(); i++) {
            Plan plan = plans.get(i);
            if (plan.awaited == link.number) {
                plan.awaited = 0;
                touch(plan);
            }
        }
    }

    /** Forgets the plans that no longer wait for a host which may never speak again. */
    void tidy() {
        awaiting.forEach((host, plans) -> plans.removeIf(plan -> {
            plan.awaited = plan.isPlaced() ? plan.awaited : 0;
            return plan.awaited != host;
        }));
        awaiting.values().removeIf(List::isEmpty);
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
            fetch(plans, from, to);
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

    /** Each pass follows one reference, so that the misses overlap. */
    private void fetch(List<Plan> plans, int from, int to) {
        long read = 0;
        for (int i = from; i < to; i++) {
            NearestMerge merge = plans.get(i).merge;
            read += merge == null ? 0 : merge.size();
        }
        for (int i = from; i < to; i++) {
            NearestMerge merge = plans.get(i).merge;
            read += merge == null ? 0 : merge.fetch();
        }
        table.fetched += read;
    }

    private void advance(Plan plan) {
        long published = 0;
        for (long from = dueFrom(plan); from != NEVER; from = dueFrom(plan)) {
            if (from <= published) {
                Invariant.check(false, "A plan that is %s is still due at %d after publishing", plan.state(), from);
            }
            long snapshot = frontier.commonFrom(plan, from);
            if (snapshot == 0) {
                await(plan);
                return;
            }
            publishAt(plan, snapshot);
            published = snapshot;
        }
    }

    /** Hosts can come to have a new snapshot in common only when the last of them goes on. */
    private void await(Plan plan) {
        int last = table.route(frontier.lastPart(plan)).link.number;
        if (plan.awaited != last) {
            plan.awaited = last;
            awaiting.computeIfAbsent(last, host -> new ArrayList<>()).add(plan);
        }
    }

    /** The oldest snapshot at which the plan may have something to publish. */
    private long dueFrom(Plan plan) {
        if (!plan.isPlaced() || plan.parts == 0) {
            return NEVER;
        }
        long from = backlogs.oldest(plan);
        if (plan.state() == Plan.State.STARTING && (plan.search.isNearest() || plan.exactAt != 0)) {
            // One part's word is worth nothing without the others'.
            long begunAt = frontier.begunAt(plan);
            from = begunAt == NEVER || frontier.isWhole(plan) ? begunAt : Math.max(from, begunAt);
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
            int part = backlogs.read(at, held) <= snapshot ? table.find(held.part()) : NONE;
            if (part == NONE) {
                continue;
            }
            table.apply(part, held);
            usual &= table.isWhole(part) && !table.isDisplaced(part);
            if (merge == null) {
                netChange.add(held);
            } else if (!table.isDisplaced(part)) {
                changeReader.open(held.bytes(), held.changeOffset(), held.changeOffset() + held.changeLength());
                merge.apply(part, changeReader, Reach.mostMembers(plan.search.k));
            }
        }
        return usual;
    }

    private void publishAt(Plan plan, long snapshot) {
        boolean usual = applyThrough(plan, snapshot) && plan.isLive();
        change.clear(KEPT_CHANGE_BYTES);
        if (plan.state() == Plan.State.STARTING && plan.exactAt == 0) {
            change.varintField(Change.RESET_FIELD_NUMBER, 1);
        }
        if (plan.merge == null) {
            netChange.fold(backlogs.bytes(), plan.search.moves, change);
        }
        backlogs.removeThrough(plan, snapshot);
        conclude(plan, snapshot, usual, change.array(), 0, change.size());
    }

    /**
     * The parts stand at the snapshot. A merge has yet to add its change to {@link #change}.
     *
     * @param usual whether it is live and only members have changed, so that its parts need no look
     */
    private void conclude(Plan plan, long snapshot, boolean usual, byte[] bytes, int offset, int length) {
        if (snapshot < plan.floor) {
            Invariant.check(false, "A query's result would go back from the snapshot %d to %d", plan.floor, snapshot);
        }
        plan.floor = snapshot;
        boolean whole = usual || frontier.isWhole(plan);
        if (!whole) {
            placer.pause(plan, snapshot);
        }
        if (plan.search.counts) {
            concludeCount(plan, snapshot, whole);
        } else if (!plan.search.isNearest()) {
            deliver(plan, snapshot, bytes, offset, length, !whole);
        } else if (whole) {
            concludeNearest(plan, snapshot, usual, bytes, offset, length);
        }
    }

    /** Each object is in one part at most, so the parts' counts add up. */
    private void concludeCount(Plan plan, long snapshot, boolean whole) {
        int count = 0;
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            count += table.count(part);
        }
        change.clear(KEPT_CHANGE_BYTES);
        if (whole && count != plan.toldCount) {
            plan.toldCount = count;
            change.append(
                    Change.newBuilder().setReset(true).setCount(count).build().toByteString());
        }
        deliver(plan, snapshot, change.array(), 0, change.size(), !whole);
    }

    private void concludeNearest(Plan plan, long snapshot, boolean usual, byte[] bytes, int offset, int length) {
        boolean explored = plan.exploring;
        Reach.Verdict verdict = reach.judge(plan, table, usual);
        NearestMerge merge = plan.merge;
        if (verdict == Reach.Verdict.UNCERTAIN) {
            placer.interrupt(plan, snapshot, Upset.WIDENED);
        } else if (merge == null) {
            deliver(plan, snapshot, bytes, offset, length, false);
        } else {
            if (plan.exactAt == 0) {
                merge.forgetSent();
            }
            merge.diff(plan.search.k, change);
            deliver(plan, snapshot, change.array(), 0, change.size(), false);
            plan.charge();
            // What it needed only to find its members goes at once, since that saves more than it costs.
            if (verdict == Reach.Verdict.EXACT_BUT_WASTEFUL && plan.isLive() && (explored || mayNarrow.test(plan))) {
                placer.interrupt(plan, snapshot + 1, Upset.NARROWED);
            }
        }
    }

    private void deliver(Plan plan, long snapshot, byte[] bytes, int offset, int length, boolean more) {
        boolean live = plan.isLive();
        if (!(live && length == 0) && !plan.audience.isReading()) {
            placer.pause(plan, snapshot);
            placer.clear(plan, Plan.State.IDLE);
            plan.onLeftBehind();
            return;
        }
        if (!live) {
            catchUp(plan, snapshot, bytes, offset, length, more);
        } else if (length > 0) {
            plan.audience.onChange(plan.number, snapshot, bytes, offset, length);
        }
        plan.exactAt = more ? 0 : snapshot;
        if (plan.isLive() && plan.passesThrough() && !plan.search.counts) {
            boolean bounded = plan.search.isNearest() && plan.clearMeters < plan.search.limitMeters;
            table.openShortcut(
                    plan, bounded ? plan.search.k : 0, bounded ? plan.clearMeters : Double.POSITIVE_INFINITY);
        }
    }

    private void catchUp(Plan plan, long snapshot, byte[] bytes, int offset, int length, boolean more) {
        plan.onCatchingUp(snapshot, bytes, offset, length, more);
        if (more) {
            plan.enter(Plan.State.GATHERING);
            return;
        }
        if (plan.once) {
            placer.clear(plan, Plan.State.IDLE);
        } else {
            plan.enter(Plan.State.LIVE);
            plan.urgent = true;
            for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
                plan.onTied(frontier.reported(part), snapshot);
            }
        }
        plan.onLive(snapshot);
    }
}

package io.starling.cluster.queries.plans;

import io.starling.api.ChangeReader;
import io.starling.api.v1.Change;
import io.starling.cluster.queries.hosts.HostLink;
import io.starling.cluster.region.PartIds;
import io.starling.cluster.region.PartialEntries;
import io.starling.model.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns parts' entries into their readers' changes. A plan publishes at each snapshot that all its own hosts have
 * reported, and waits for no other host.
 */
final class Publisher {
    private static final int KEPT_CHANGE_BYTES = 1 << 20;
    private static final long NEVER = Long.MAX_VALUE;

    private final Placer placer;
    private final PartTable table;
    private final Reach reach;
    private final NetChange netChange = new NetChange();
    private final PartialEntries.Reader held = new PartialEntries.Reader();
    private final ChangeReader changeReader = new ChangeReader();
    private final ProtoBuffer change = new ProtoBuffer();
    private final Map<HostLink, List<Plan>> awaiting = new HashMap<>();

    /** The plans that may have something to publish. It is often made anew, as G1 makes a store into an old one dear. */
    private List<Plan> touched = new ArrayList<>();

    Publisher(Placer placer, Reach reach) {
        this.placer = placer;
        this.reach = reach;
        table = placer.table;
    }

    /** Takes a change that could not take a shortcut. */
    void onChange(Part part, long snapshot, PartialEntries.Reader entry) {
        Plan plan = part.plan;
        boolean passes = plan.isPlaced() && plan.passesThrough();
        if (!plan.search.isNearest()) {
            if (!passes && entry.isReset() && (part.begunAt != 0 || plan.exactAt != 0)) {
                // The region cannot go on from what the reader holds, and nobody knows which members were its own.
                restart(plan);
                return;
            }
            if (!part.whole) {
                plan.audience().pace().onEntry(part, entry);
            }
        }
        if (part.begunAt == 0) {
            part.begunAt = snapshot;
            part.state = Part.State.BEGUN;
        }
        if (plan.once && plan.parts.length == 1 && entry.kind() == PartialEntries.Kind.WHOLE) {
            placer.onEndedByHost(part);
        }
        if (plan.state == Plan.State.LIVE) {
            table.addTraffic(PartIds.slot(part.id), entry.changeLength(), 1 + plan.readers.size());
        }
        if (passes) {
            apply(part, entry);
            conclude(plan, snapshot, entry.bytes(), entry.changeOffset(), entry.changeLength());
        } else {
            plan.backlog.add(snapshot, entry);
            touch(plan);
        }
    }

    void touch(Plan plan) {
        if (!plan.queuedToPublish) {
            plan.queuedToPublish = true;
            touched.add(plan);
        }
    }

    void onReported(HostLink link) {
        List<Plan> plans = awaiting.remove(link);
        for (int i = 0; plans != null && i < plans.size(); i++) {
            Plan plan = plans.get(i);
            if (link.equals(plan.awaited)) {
                plan.awaited = null;
                touch(plan);
            }
        }
    }

    /** Forgets the plans that no longer wait for a host which may never speak again. */
    void tidy() {
        awaiting.forEach((link, plans) -> plans.removeIf(plan -> {
            plan.awaited = plan.isPlaced() ? plan.awaited : null;
            return !link.equals(plan.awaited);
        }));
        awaiting.values().removeIf(List::isEmpty);
    }

    /** After this, every live reader has all changes up to the newest snapshot that its hosts have in common. */
    void publishTouched() {
        if (!touched.isEmpty()) {
            List<Plan> plans = touched;
            touched = new ArrayList<>(plans.size());
            for (Plan plan : plans) {
                plan.queuedToPublish = false;
                advance(plan);
            }
        }
    }

    /** Publishes what it can, and has the plan placed again. Returns false if that has ended it. */
    boolean interrupt(Plan plan) {
        advance(plan);
        if (plan.state != Plan.State.ENDED) {
            placer.interrupt(plan, NEVER);
        }
        return plan.state != Plan.State.ENDED;
    }

    void restart(Plan plan) {
        interrupt(plan);
        plan.exactAt = 0;
    }

    private void advance(Plan plan) {
        long published = 0;
        for (long from = dueFrom(plan); from != NEVER; from = dueFrom(plan)) {
            if (from <= published) {
                Invariant.check(false, "A plan that is %s is still due at %d after publishing", plan.state, from);
            }
            long snapshot = plan.commonFrom(from);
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
        HostLink last = plan.lastPart().route.link;
        if (!last.equals(plan.awaited)) {
            plan.awaited = last;
            awaiting.computeIfAbsent(last, link -> new ArrayList<>()).add(plan);
        }
    }

    /** The oldest snapshot at which the plan may have something to publish. */
    private static long dueFrom(Plan plan) {
        if (!plan.isPlaced()) {
            return NEVER;
        }
        long from = plan.backlog.oldest();
        if (plan.state == Plan.State.STARTING && (plan.search.isNearest() || plan.exactAt != 0)) {
            // One part's word is worth nothing without the others'.
            from = plan.isWhole() ? plan.exactAt : from;
            for (Part part : plan.parts) {
                from = Math.max(from, part.begunAt == 0 ? NEVER : part.begunAt);
            }
        } else if (plan.joining > 0) {
            for (Reader reader : plan.readers) {
                from = reader.joinsAt == 0 ? from : Math.min(from, reader.joinsAt);
            }
        }
        return Math.max(from, Math.max(plan.appliedThrough, plan.exactAt));
    }

    private void publishAt(Plan plan, long snapshot) {
        Backlog backlog = plan.backlog;
        NearestMerge merge = plan.merge;
        for (int at = 0; at < backlog.size(); at = Backlog.after(held)) {
            Part part = backlog.read(at, held) <= snapshot ? table.find(held.part()) : null;
            if (part != null && merge != null) {
                apply(part, held);
                changeReader.open(held.bytes(), held.changeOffset(), held.changeOffset() + held.changeLength());
                merge.apply(PartIds.slot(part.id), changeReader, Reach.mostMembers(plan.search.k));
            } else if (part != null) {
                apply(part, held);
                netChange.add(held);
            }
        }
        change.clear(KEPT_CHANGE_BYTES);
        if (plan.state == Plan.State.STARTING && plan.exactAt == 0) {
            change.varintField(Change.RESET_FIELD_NUMBER, 1);
        }
        if (merge == null) {
            netChange.fold(backlog.bytes(), plan.search.moves, change);
        }
        backlog.removeThrough(snapshot, held);
        conclude(plan, snapshot, change.array(), 0, change.size());
    }

    private static void apply(Part part, PartialEntries.Reader entry) {
        part.whole = entry.kind() == PartialEntries.Kind.WHOLE;
        part.count = entry.count();
        part.lastMeters = entry.measure();
    }

    /** The parts stand at the snapshot. A merge has yet to add its change to {@link #change}. */
    private void conclude(Plan plan, long snapshot, byte[] bytes, int offset, int length) {
        plan.appliedThrough = snapshot;
        boolean whole = plan.isWhole();
        if (!whole) {
            placer.pause(plan, snapshot);
        }
        if (plan.search.counts) {
            concludeCount(plan, snapshot, whole);
        } else if (!plan.search.isNearest()) {
            deliver(plan, snapshot, bytes, offset, length, !whole);
        } else if (whole) {
            concludeNearest(plan, snapshot, bytes, offset, length);
        } else if (plan.state == Plan.State.LIVE) {
            plan.enter(Plan.State.STARTING); // A region has had to put off a search.
        }
    }

    /** Each object is in one part at most, so the parts' counts add up. */
    private void concludeCount(Plan plan, long snapshot, boolean whole) {
        int count = 0;
        for (Part part : plan.parts) {
            count += part.count;
        }
        change.clear(KEPT_CHANGE_BYTES);
        if (whole && count != plan.toldCount) {
            plan.toldCount = count;
            change.append(
                    Change.newBuilder().setReset(true).setCount(count).build().toByteString());
        }
        deliver(plan, snapshot, change.array(), 0, change.size(), !whole);
    }

    private void concludeNearest(Plan plan, long snapshot, byte[] bytes, int offset, int length) {
        Reach.Verdict verdict = reach.judge(plan);
        NearestMerge merge = plan.merge;
        if (verdict == Reach.Verdict.UNCERTAIN) {
            placer.restart(plan, snapshot);
            return;
        }
        if (merge == null) {
            deliver(plan, snapshot, bytes, offset, length, false);
        } else {
            merge.diff(plan.search.k, change);
            deliver(plan, snapshot, change.array(), 0, change.size(), false);
            admitJoiners(plan, merge, snapshot);
            plan.charge();
        }
        if (verdict == Reach.Verdict.EXACT_BUT_MISFIT && plan.state == Plan.State.LIVE) {
            placer.restart(plan, snapshot + 1);
        }
    }

    private void deliver(Plan plan, long snapshot, byte[] bytes, int offset, int length, boolean more) {
        for (int i = plan.readers.size() - 1; i >= 0; i--) {
            Reader reader = plan.readers.get(i);
            if (reader.joinsAt != 0 || (reader.live && length == 0)) {
                continue;
            }
            if (!reader.audience.isReading()) {
                leaveBehind(plan, reader, snapshot);
            } else if (reader.live) {
                reader.audience.onChange(reader.number, snapshot, bytes, offset, length);
            } else {
                catchUp(reader, snapshot, bytes, offset, length, more);
            }
        }
        plan.enter(more ? Plan.State.GATHERING : Plan.State.LIVE);
        plan.exactAt = more ? 0 : snapshot;
        plan.urgent |= !more;
        if (plan.once && !more) {
            plan.remove(plan.readers.get(0));
        }
        if (plan.readers.isEmpty()) {
            placer.end(plan);
        } else if (!more && plan.passesThrough() && !plan.search.counts) {
            double mostMeters = plan.search.isNearest() ? Reach.tightAbove(plan) : Double.POSITIVE_INFINITY;
            int leastCount = mostMeters == Double.POSITIVE_INFINITY ? 0 : plan.search.k;
            table.openShortcut(plan.parts[0], plan.readers.get(0), leastCount, mostMeters);
        }
    }

    private void admitJoiners(Plan plan, NearestMerge merge, long snapshot) {
        change.clear(KEPT_CHANGE_BYTES);
        for (int i = 0; plan.joining > 0 && i < plan.readers.size(); i++) {
            Reader reader = plan.readers.get(i);
            if (reader.joinsAt != 0 && reader.joinsAt <= snapshot) {
                if (change.size() == 0) {
                    merge.writeWhole(plan.search.k, change);
                }
                reader.joinsAt = 0;
                plan.joining--;
                catchUp(reader, snapshot, change.array(), 0, change.size(), false);
            }
        }
    }

    private static void catchUp(Reader reader, long snapshot, byte[] bytes, int offset, int length, boolean more) {
        reader.onCatchingUp(snapshot, bytes, offset, length, more);
        if (!more) {
            reader.live = true;
            reader.onLive(snapshot);
        }
    }

    private static void leaveBehind(Plan plan, Reader reader, long snapshot) {
        if (reader.live) {
            plan.exactAt = plan.exactBefore(snapshot);
            plan.interrupt(reader);
        }
        plan.remove(reader);
        reader.onLeftBehind(plan.exactAt);
    }
}

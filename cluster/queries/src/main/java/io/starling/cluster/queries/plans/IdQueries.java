package io.starling.cluster.queries.plans;

import io.starling.api.ChangeBuffer;
import io.starling.api.rows.FieldSet;
import io.starling.api.v1.Change;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.cluster.follows.Followed;
import io.starling.cluster.follows.Follows;
import io.starling.cluster.timeline.Reported;
import io.starling.index.store.Deadlines;
import io.starling.model.Ages;
import io.starling.model.Includes;
import io.starling.model.Ranges;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers the queries by id from the objects that the gateway follows. They need no region, and so have no parts. */
final class IdQueries {
    /** The ledger is not asked again any sooner for ids that it had no memory for. */
    private static final long REST_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** Each review brings back about this much, in watches of an ordinary size. */
    private static final int WEIGHT_PER_REVIEW = 2000;

    private final Follows follows;
    private final Reported published = new Reported();

    /** The queries that a ledger node has just refused, with its name. */
    private final Map<IdQuery, String> refused = new LinkedHashMap<>();

    /** When each plan's rest began, oldest first. */
    private final Object2LongLinkedOpenHashMap<Plan> resting = new Object2LongLinkedOpenHashMap<>();

    /** Those that may have something to say at the next snapshot. */
    private Set<IdQuery> due = new LinkedHashSet<>();

    /** Those with {@code maxAgeSeconds}, by when a member may first be too old. */
    private final TreeSet<IdQuery> alarms = new TreeSet<>(
            Comparator.comparingLong((IdQuery query) -> query.alarm).thenComparingLong(query -> query.serial));

    private long opened;

    /** One reader's query. */
    final class IdQuery implements Followed.Listener {
        private final Plan plan;
        private final Set<String> excluded;
        private final Filter filter;
        private final Ranges ranges;
        private final int includes;
        private final long floor;
        private final long serial = ++opened;
        private final List<Followed> objects = new ArrayList<>();
        private final Change.Builder change = Change.newBuilder();

        /** With {@code maxAgeSeconds}: each object that has been sighted since the last snapshot, as it was before. */
        private final Map<Followed, Optional<Member>> sighted = new LinkedHashMap<>(0);

        /** The snapshot at which it last judged ages, and the first at which it must do so again. */
        private long judged;

        private long alarm = Deadlines.NEVER;

        private IdQuery(Plan plan, Query query, long floor) {
            this.plan = plan;
            this.floor = floor;
            filter = query.getFilter();
            ranges = new Ranges(filter);
            includes = Includes.of(query);
            excluded = Set.copyOf(query.getExcludeList());
            query.getIds().getValuesList().stream()
                    .distinct()
                    .forEach(id -> objects.add(follows.follow(plan.search.space, id, this)));
            charge(plan.search.heapBytes());
            objects.forEach(object -> charge(bytesOf(object.member())));
        }

        @Override
        public void onSighting(Followed object, @Nullable Member before) {
            due.add(this);
            Member after = object.member();
            charge(bytesOf(after) - bytesOf(before));
            if (plan.isLive() && filter.hasMaxAgeSeconds()) {
                sighted.putIfAbsent(object, Optional.ofNullable(before));
            } else if (plan.isLive()) {
                note(before, after, judged);
            }
        }

        /** An object's age changes without a sighting, so all are judged when the first member may be too old. */
        private void judgeAges(long snapshot) {
            boolean rings = snapshot >= alarm;
            for (Followed object : rings ? objects : sighted.keySet()) {
                Member now = object.member();
                note(sighted.getOrDefault(object, Optional.ofNullable(now)).orElse(null), now, snapshot);
            }
            setAlarm(rings, snapshot);
        }

        private void setAlarm(boolean afresh, long snapshot) {
            alarms.remove(this);
            alarm = afresh ? Deadlines.NEVER : alarm;
            for (Followed object : afresh ? objects : sighted.keySet()) {
                Member member = object.member();
                if (member != null && accepts(member, snapshot)) {
                    alarm = Math.min(alarm, member.getReported() + Ages.lifeMicros(filter));
                }
            }
            alarms.add(this);
            judged = snapshot;
            sighted.clear();
        }

        private void note(@Nullable Member before, @Nullable Member after, long snapshot) {
            if (after != null && accepts(after, snapshot)) {
                Member.Builder shown = Includes.only(includes, after);
                if (before == null || !accepts(before, judged)) {
                    change.addEntered(shown);
                } else if (before.getSeq() != after.getSeq()
                        || !shown.build().equals(Includes.only(includes, before).build())) {
                    change.addMoved(shown.clearId());
                }
            } else if (before != null && accepts(before, judged)) {
                change.addLeft(before.getKey());
            }
        }

        @Override
        public void onLost() {
            interrupt(published.newest());
        }

        @Override
        public void onRefused(String node) {
            refused.put(this, node);
        }

        /** Returns false if it must be asked again at the next snapshot, whatever happens. */
        private boolean publish(long snapshot) {
            if (plan.isLive() && filter.hasMaxAgeSeconds()) {
                judgeAges(snapshot);
            }
            if (plan.isLive() ? !hasChanged() : !objects.stream().allMatch(Followed::isKnown)) {
                return true;
            }
            if (snapshot < floor) {
                return false;
            }
            if (!plan.audience.isReading()) {
                interrupt(published.before(snapshot));
                close(plan);
                plan.onLeftBehind();
            } else if (plan.isLive()) {
                ChangeBuffer packed = takeChange(snapshot);
                plan.audience.onChange(plan.number, snapshot, packed.array(), 0, packed.size());
            } else {
                sendWhole(snapshot);
            }
            return true;
        }

        private void sendWhole(long snapshot) {
            change.setReset(true);
            for (Followed object : objects) {
                Member member = object.member();
                if (member != null && accepts(member, snapshot)) {
                    change.addEntered(Includes.only(includes, member));
                }
            }
            if (filter.hasMaxAgeSeconds()) {
                setAlarm(true, snapshot);
            }
            ChangeBuffer packed = takeChange(snapshot);
            plan.onCatchingUp(snapshot, packed.array(), 0, packed.size(), false);
            plan.enter(Plan.State.LIVE);
            plan.onTied(published, snapshot);
            plan.onLive(snapshot);
            if (plan.once) {
                close(plan);
            }
        }

        private boolean hasChanged() {
            return change.getEnteredCount() + change.getMovedCount() + change.getLeftCount() > 0;
        }

        private ChangeBuffer takeChange(long snapshot) {
            ChangeBuffer packed = ChangeBuffer.of(change.build(), snapshot);
            change.clear();
            return packed;
        }

        private void interrupt(long exactAt) {
            if (plan.isLive()) {
                plan.enter(Plan.State.STARTING);
                plan.onUntied(published);
                plan.onInterrupted(exactAt);
            }
        }

        private boolean accepts(Member member, long snapshot) {
            Predicate<String> has = label -> member.getTagsList().contains(label)
                    || member.getMarksList().contains(label);
            return !excluded.contains(member.getId())
                    && Ages.allow(filter, member.getReported(), snapshot)
                    && (ranges.isEmpty() || ranges.holdFor(FieldSet.of(member.getFields())))
                    && filter.getAllList().stream().allMatch(has)
                    && filter.getNoneList().stream().noneMatch(has)
                    && (filter.getAnyCount() == 0
                            || filter.getAnyList().stream().anyMatch(has));
        }

        private void charge(long bytes) {
            plan.charge(plan.chargedBytes + bytes);
        }
    }

    IdQueries(Follows follows) {
        this.follows = follows;
    }

    /** The reader gets the result at the floor or a later snapshot. */
    void open(Plan plan, Query query, long floor) {
        IdQuery started = new IdQuery(plan, query, floor);
        plan.byIds = started;
        plan.enter(Plan.State.WAITING);
        plan.enter(Plan.State.STARTING);
        due.add(started);
    }

    void close(Plan plan) {
        if (!resting.isEmpty()) {
            resting.removeLong(plan);
        }
        IdQuery query = plan.byIds;
        if (query != null) {
            query.onLost();
            query.objects.forEach(object -> follows.drop(object, query));
            query.charge(-plan.chargedBytes);
            due.remove(query);
            alarms.remove(query);
            plan.byIds = null;
            plan.enter(Plan.State.IDLE);
        }
    }

    int restingQueries() {
        return resting.size();
    }

    /** Gives some of the plans whose rest is over, which are then idle. */
    void review(long nowNanos, Consumer<Plan> resume) {
        for (int left = WEIGHT_PER_REVIEW; left > 0 && !resting.isEmpty(); ) {
            Plan plan = resting.firstKey();
            if (nowNanos - resting.getLong(plan) < REST_NANOS) {
                return;
            }
            resting.removeFirstLong();
            plan.enter(Plan.State.IDLE);
            plan.charge();
            resume.accept(plan);
            left -= plan.weight();
        }
    }

    void publish(long nowNanos) {
        follows.publishRefusals();
        refused.forEach((query, node) -> rest(query.plan, node, nowNanos));
        refused.clear();
        follows.publish(snapshot -> {
            published.add(snapshot);
            while (!alarms.isEmpty() && alarms.first().alarm <= snapshot) {
                due.add(alarms.pollFirst());
            }
            Set<IdQuery> queries = due;
            due = new LinkedHashSet<>();
            queries.stream().filter(query -> !query.publish(snapshot)).forEach(due::add);
        });
    }

    private void rest(Plan plan, String node, long nowNanos) {
        close(plan);
        if (!plan.once) {
            plan.enter(Plan.State.WAITING);
            plan.enter(Plan.State.RESTING);
            plan.charge();
            resting.put(plan, nowNanos);
        }
        plan.onResting("The ledger on " + node + " has no memory to follow more ids.");
    }

    /** Labels take about three times their encoding once they are parsed. */
    private static long bytesOf(@Nullable Member member) {
        return member == null ? 0 : 3L * member.getSerializedSize();
    }
}

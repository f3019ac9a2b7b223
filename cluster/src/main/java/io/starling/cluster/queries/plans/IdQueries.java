package io.starling.cluster.queries.plans;

import io.starling.api.v1.Change;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.cluster.queries.follows.Followed;
import io.starling.cluster.queries.follows.Follows;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers the queries by id from the objects that the gateway follows. They need no region, and so have no parts. */
final class IdQueries {
    private final Follows follows;

    /** Those that may have something to say at the next snapshot. */
    private Set<IdQuery> due = new LinkedHashSet<>();

    /** One reader's query. */
    final class IdQuery implements Followed.Listener {
        private final Plan plan;
        private final Set<String> excluded;
        private final Filter filter;
        private final long floor;
        private final List<Followed> objects = new ArrayList<>();
        private final Change.Builder change = Change.newBuilder();

        private IdQuery(Plan plan, Query query, long floor) {
            this.plan = plan;
            this.floor = floor;
            filter = query.getFilter();
            excluded = Set.copyOf(query.getExcludeList());
            query.getIds().getValuesList().stream().distinct().forEach(id -> objects.add(follows.follow(id, this)));
            charge(plan.search.heapBytes());
            objects.forEach(object -> charge(bytesOf(object.member())));
        }

        @Override
        public void onSighting(Followed object, @Nullable Member before) {
            due.add(this);
            Member after = object.member();
            charge(bytesOf(after) - bytesOf(before));
            if (!plan.isLive()) {
                return;
            }
            if (after != null && accepts(after)) {
                if (before != null && accepts(before)) {
                    change.addMoved(after.toBuilder().clearId());
                } else {
                    change.addEntered(after);
                }
            } else if (before != null && accepts(before)) {
                change.addLeft(before.getKey());
            }
        }

        @Override
        public void onLost() {
            interrupt(follows.published.newest());
        }

        /** Returns false if it must be asked again at the next snapshot, whatever happens. */
        private boolean publish(long snapshot) {
            if (plan.isLive() ? !hasChanged() : !objects.stream().allMatch(Followed::isKnown)) {
                return true;
            }
            if (snapshot < floor) {
                return false;
            }
            if (!plan.audience.isReading()) {
                interrupt(follows.published.before(snapshot));
                close(plan);
                plan.onLeftBehind();
            } else if (plan.isLive()) {
                byte[] bytes = takeChange();
                plan.audience.onChange(plan.number, snapshot, bytes, 0, bytes.length);
            } else {
                sendWhole(snapshot);
            }
            return true;
        }

        private void sendWhole(long snapshot) {
            change.setReset(true);
            for (Followed object : objects) {
                Member member = object.member();
                if (member != null && accepts(member)) {
                    change.addEntered(member);
                }
            }
            byte[] bytes = takeChange();
            plan.onCatchingUp(snapshot, bytes, 0, bytes.length, false);
            plan.enter(Plan.State.LIVE);
            plan.onTied(follows.published, snapshot);
            plan.onLive(snapshot);
            if (plan.once) {
                close(plan);
            }
        }

        private boolean hasChanged() {
            return change.getEnteredCount() + change.getMovedCount() + change.getLeftCount() > 0;
        }

        private byte[] takeChange() {
            byte[] bytes = change.build().toByteArray();
            change.clear();
            return bytes;
        }

        private void interrupt(long exactAt) {
            if (plan.isLive()) {
                plan.enter(Plan.State.STARTING);
                plan.onUntied(follows.published);
                plan.onInterrupted(exactAt);
            }
        }

        private boolean accepts(Member member) {
            Predicate<String> has = label -> member.getTagsList().contains(label)
                    || member.getMarksList().contains(label);
            return !excluded.contains(member.getId())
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
        IdQuery opened = new IdQuery(plan, query, floor);
        plan.byIds = opened;
        plan.enter(Plan.State.WAITING);
        plan.enter(Plan.State.STARTING);
        due.add(opened);
    }

    void close(Plan plan) {
        IdQuery query = plan.byIds;
        if (query != null) {
            query.onLost();
            query.objects.forEach(object -> follows.drop(object, query));
            query.charge(-plan.chargedBytes);
            due.remove(query);
            plan.byIds = null;
            plan.enter(Plan.State.IDLE);
        }
    }

    void publish() {
        follows.publish(snapshot -> {
            Set<IdQuery> queries = due;
            due = new LinkedHashSet<>();
            queries.stream().filter(query -> !query.publish(snapshot)).forEach(due::add);
        });
    }

    /** Labels take about three times their encoding once they are parsed. */
    private static long bytesOf(@Nullable Member member) {
        return member == null ? 0 : 3L * member.getSerializedSize();
    }
}

package io.starling.cluster.queries.plans;

import com.google.protobuf.ByteString;
import io.starling.api.v1.GatewayStatus;
import io.starling.cluster.env.Env;
import io.starling.cluster.queries.follows.Follows;
import io.starling.cluster.queries.hosts.HostLink;
import io.starling.cluster.queries.hosts.Hosts;
import io.starling.cluster.queries.hosts.Route;
import io.starling.cluster.queries.hosts.Timeline;
import io.starling.cluster.queries.hosts.Twins;
import io.starling.cluster.region.PartialEntries;
import io.starling.cluster.region.QueryRoom;
import io.starling.cluster.region.Strain;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A gateway's plans, as their readers and their hosts see them. */
public final class Plans implements Hosts.Listener {
    /** A few milliseconds' work. */
    private static final int PARTS_PER_TURN = 3000;

    /** A search that takes more is charged for all its parts before it is let in. */
    private static final long LONG_SEARCH_BYTES = 4096;

    /** Below this the upkeep of results cannot be why the thread is short of time. */
    private static final double LEAST_LOAD_TO_SHED = 0.3;

    /** An entry that may end its part, or one more in a backlog that is too long. It waits for its snapshot's report. */
    private record Notice(long part, PartialEntries.Kind kind, double load) {}

    private final Env env;
    private final Hosts hosts;
    private final Timeline timeline;
    private final Reach reach = new Reach();
    private final Placer placer;
    private final PartTable table;
    private final Publisher publisher;
    private final Migration migration;
    private final Resting resting;
    private final DearPlans dear;
    private final IdQueries idQueries;
    private final PartialEntries.Reader entry = new PartialEntries.Reader();
    private final List<Notice> notices = new ArrayList<>();
    private long serial;

    public Plans(Env env, Hosts hosts, Follows follows, Timeline timeline) {
        idQueries = new IdQueries(follows);
        this.env = env;
        this.hosts = hosts;
        this.timeline = timeline;
        placer = new Placer(env, hosts, timeline);
        table = placer.table;
        publisher = new Publisher(placer, reach);
        migration = new Migration(hosts, table, publisher, env.nanos());
        resting = new Resting(hosts, placer, publisher);
        dear = new DearPlans(table, env.nanos());
    }

    /** About what a plan for the search will take, at the gateway and at its hosts. */
    public long bytesFor(Search search) {
        int parts = search.heapBytes() < LONG_SEARCH_BYTES
                ? 1
                : hosts.map().tile(search.footprint, Double.POSITIVE_INFINITY).size();
        return search.heapBytes()
                + search.memberBytes()
                + (long) parts * search.partBytes()
                + (search.largeArea == null ? 0 : 2L * search.largeArea.bytes());
    }

    /**
     * Gives the reader this search's result, from the newest snapshot that the gateway knows or a later one, in place
     * of any that it read before.
     *
     * @param since for an area, a snapshot at which the reader holds its result, or 0
     */
    public void open(Reader reader, Search search, long since, QueryRoom room) {
        boolean sharable = search.isNearest() && !reader.wantsOnce();
        Plan own = reader.plan;
        Plan equal = sharable ? placer.shared.get(search) : null;
        if (own != null && own.readers.size() == 1 && equal == null && own.search.isOfSameKind(search)) {
            move(own, reader, search);
            return;
        }
        close(reader);
        if (search.byIds != null) {
            idQueries.open(reader, search, search.byIds, room, timeline.newest());
            return;
        }
        if (equal != null && equal.merge == null && equal.isPlaced()) {
            // Its members were passed on, and now they must be kept. This publishes, so it comes before the join.
            publisher.restart(equal);
        }
        if (equal != null && equal.state != Plan.State.ENDED) {
            join(equal, reader);
            return;
        }
        Plan plan = new Plan(search, reader.wantsOnce(), room, (int) ++serial);
        plan.add(reader);
        plan.lineage = serial;
        plan.exactAt = search.isNearest() || since > timeline.newest() ? 0 : Math.max(0, since);
        plan.urgent = plan.once || own != null || since != 0;
        plan.idealMeters = search.isNearest() ? reach.guess(search) : 0;
        if (sharable) {
            placer.shared.put(search, plan);
        }
        placer.enqueue(plan);
        plan.charge();
    }

    public void close(Reader reader) {
        idQueries.close(reader);
        Plan plan = reader.plan;
        if (plan != null) {
            plan.interrupt(reader);
            plan.remove(reader);
            if (plan.readers.isEmpty()) {
                placer.end(plan);
            }
        }
    }

    /** Moves a one-shot query that still waits for a late host to a twin that is ahead. */
    public void hurry(Reader reader) {
        Plan plan = reader.plan;
        if (plan == null || plan.state != Plan.State.STARTING) {
            return;
        }
        for (Part part : plan.parts) {
            Twins twins = part.route.isServing() ? hosts.map().twinsOf(part.route.box) : null;
            Route quicker = twins == null ? part.route : twins.quickerThan(part.route, env.nanos());
            if (!quicker.equals(part.route)) {
                plan.wanted = new ArrayList<>(plan.wanted);
                plan.wanted.add(quicker);
            }
        }
        if (!plan.wanted.isEmpty()) {
            publisher.interrupt(plan);
        }
    }

    @Override
    public void onEntries(long snapshot, ByteString entries) {
        table.fetch(entry.open(entries));
        for (entry.open(entries); entry.next(); ) {
            if (!table.pass(snapshot, entry)) {
                onEntry(snapshot);
            }
        }
    }

    @Override
    public void onReported(HostLink link) {
        publisher.onReported(link);
        notices.forEach(this::onNotice);
        notices.clear();
    }

    @Override
    public void onPartsLost(Predicate<Route> lost) {
        for (int slot = 0; slot < table.slots(); slot++) {
            Part part = table.at(slot, lost);
            if (part != null && publisher.interrupt(part.plan)) {
                placer.end(part);
            }
        }
    }

    @Override
    public void onHealthChanged() {
        Predicate<Route> avoided = hosts::avoids;
        for (int slot = 0; slot < table.slots(); slot++) {
            Part part = table.at(slot, avoided);
            if (part != null) {
                publisher.interrupt(part.plan);
            }
        }
    }

    @Override
    public void onMapChanged() {
        placer.onMapChanged();
        migration.onMapChanged();
    }

    public void onCut() {
        migration.onCut(env.nanos());
    }

    /** Places some of the plans that wait, and returns whether more do. */
    public boolean placeSome() {
        placer.placeSome(PARTS_PER_TURN, publisher::touch);
        return placer.hasWaiting();
    }

    /** Adds to the orders that are about to leave. Returns whether first results will need more cuts. */
    public boolean pace() {
        placer.pace();
        return placer.isPacing();
    }

    /** After this, every live reader has all changes up to the newest snapshot that its hosts have in common. */
    public void publish() {
        publisher.publishTouched();
        idQueries.publish();
    }

    /** The gateway is short of time. */
    public void shed(Strain strain) {
        List<DearPlans.Cost> costs = dear.atGateway(0);
        double load = costs.stream().mapToDouble(DearPlans.Cost::load).sum();
        for (DearPlans.Cost cost : strain.toShed(costs, DearPlans.Cost::load)) {
            if (load > LEAST_LOAD_TO_SHED && cost.part().state != Part.State.ENDED) {
                giveWay(cost.part(), Resting.Cause.GATEWAY_TIME, cost.load());
            }
        }
    }

    /** Called several times a second, with the share of the gateway's thread that more queries could have. */
    public void tick(double spare) {
        resting.review(spare, env.nanos());
        dear.tick(env.nanos());
        placer.tidy();
        publisher.tidy();
    }

    public void describe(GatewayStatus.Builder status) {
        dear.describe(status.setBorderQueries(placer.borderPlans()).setRestingQueries(resting.size()));
    }

    /** The plan keeps its parts, so that the hosts can move them in place. */
    private void move(Plan plan, Reader reader, Search search) {
        placer.pause(plan, 0);
        placer.enqueue(plan);
        plan.exactAt = 0;
        plan.remove(reader);
        plan.add(reader);
        placer.shared.remove(plan.search, plan);
        placer.shared.put(search, plan);
        plan.idealMeters = reach.guessAfterMove(plan, search);
        plan.blindTries = 0;
        plan.search = search;
    }

    private void join(Plan plan, Reader reader) {
        reader.joinsAt = timeline.newest();
        plan.add(reader);
        publisher.touch(plan);
    }

    private void onEntry(long snapshot) {
        Part part = table.find(entry.part());
        if (part == null) {
            return;
        }
        switch (entry.kind()) {
            case WHOLE, UNFINISHED -> {
                publisher.onChange(part, snapshot, entry);
                if (part.plan.backlog.isTooLong(snapshot)) {
                    notices.add(new Notice(part.id, entry.kind(), 0));
                }
            }
            case AWAITING_PULL -> placer.wantPull(part);
            case DEAR, EVICTED, REFUSED -> notices.add(new Notice(part.id, entry.kind(), entry.measure()));
        }
    }

    private void onNotice(Notice notice) {
        Part part = table.find(notice.part);
        if (part == null) {
            return;
        }
        switch (notice.kind) {
            case DEAR -> dear.note(part.plan, notice.load, env.nanos());
            case EVICTED -> giveWay(part, Resting.Cause.HOST_TIME, notice.load);
            case REFUSED -> giveWay(part, Resting.Cause.HOST_MEMORY, 0);
            case WHOLE, UNFINISHED, AWAITING_PULL -> giveWay(part.plan.lastPart(), Resting.Cause.HOST_LATE, 0);
        }
    }

    private void giveWay(Part part, Resting.Cause cause, double load) {
        dear.note(part.plan, load, env.nanos());
        resting.giveWay(part, cause, load, env.nanos());
    }
}

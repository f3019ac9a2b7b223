package io.starling.cluster.queries.plans;

import static io.starling.cluster.queries.plans.PartTable.NONE;

import com.google.protobuf.ByteString;
import io.starling.api.v1.GatewayStatus;
import io.starling.cluster.cuts.Strain;
import io.starling.cluster.env.Env;
import io.starling.cluster.follows.Follows;
import io.starling.cluster.parts.PartialEntries;
import io.starling.cluster.queries.hosts.HostLink;
import io.starling.cluster.queries.hosts.Hosts;
import io.starling.cluster.queries.hosts.Route;
import io.starling.cluster.queries.hosts.Twins;
import io.starling.cluster.queries.limits.Commons;
import io.starling.cluster.timeline.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A gateway's plans, as their readers and their hosts see them. */
public final class Plans implements Hosts.Listener {
    /** A status names so many of the dearest. */
    public static final int MOST_NAMED = 5;

    /** A search that takes more is charged for all its parts before it is let in. */
    private static final long LONG_SEARCH_BYTES = 4096;

    /** Below this the upkeep of results cannot be why the thread is short of time. */
    private static final double LEAST_LOAD_TO_SHED = 0.3;

    /** A plan that has ended may be kept for so long, by a late host's list of those that wait. */
    private static final long UNTIDY_MICROS = 1_000_000;

    /** An entry that may end its part, or one more in a backlog that is too long. It waits for its snapshot's report. */
    private record Notice(long part, PartialEntries.Kind kind, double load) {}

    /** Any thread may use it. */
    public final Searches searches;

    public final Costs costs;
    public final Follows follows;

    private final Env env;
    private final Hosts hosts;
    private final Timeline timeline;
    private final Reach reach;
    private final Placer placer;
    private final PartTable table;
    private final Publisher publisher;
    private final Migration migration;
    private final Resting resting;
    private final DearPlans dear;
    private final IdQueries idQueries;
    private final PartialEntries.Reader entry = new PartialEntries.Reader();
    private final PartialEntries.Reader ahead = new PartialEntries.Reader();
    private final List<Notice> notices = new ArrayList<>();
    private int serial;

    public Plans(Env env, Hosts hosts, Follows follows, Timeline timeline, Commons commons) {
        this.env = env;
        searches = new Searches();
        this.hosts = hosts;
        this.timeline = timeline;
        placer = new Placer(env, hosts, timeline, commons, this::onLackOfRoom);
        table = placer.table;
        reach = placer.reach;
        migration = new Migration(env, hosts, placer);
        publisher = new Publisher(placer, reach, migration::mayNarrow);
        resting = new Resting(hosts, placer, publisher);
        dear = new DearPlans(table, placer.mirrors.all, env.nanos());
        costs = new Costs(table);
        this.follows = follows;
        idQueries = new IdQueries(follows);
    }

    /** About how much more a plan would take with this query than it does, at the gateway and at its hosts. */
    public long moreBytesFor(Request request, @Nullable Plan present) {
        Search search = request.search();
        if (present != null && isMove(present, request)) {
            return 0;
        }
        int parts = search.heapBytes() < LONG_SEARCH_BYTES || search.byIds != null
                ? 1
                : hosts.map()
                        .tile(search.boxesNeeded(request.lonE7(), request.latE7(), Double.POSITIVE_INFINITY))
                        .size();
        return search.heapBytes()
                + search.memberBytes()
                + (long) parts * search.partBytes
                + (search.largeArea == null ? 0 : 2L * search.largeArea.bytes())
                - (present == null ? 0 : present.bytes());
    }

    /**
     * Gives the plan's reader this query's result, from the newest snapshot that the gateway knows or a later one, in
     * place of any that it read before.
     *
     * @param since for an area, a snapshot at which the reader holds its result, or 0
     */
    public void open(Plan plan, Request request, long since) {
        if (isMove(plan, request)) {
            move(plan, request);
            return;
        }
        plan.urgent = plan.isAwaited() || plan.state() != Plan.State.IDLE || since != 0;
        close(plan);
        plan.search = request.search();
        plan.salt = ++serial;
        plan.trouble = null;
        plan.lonE7 = request.lonE7();
        plan.latE7 = request.latE7();
        plan.exactAt = since > timeline.newest() ? 0 : Math.max(0, since);
        start(plan, request.lastMeters());
    }

    /** Gives a nearest plan another search for the same place. Its reader's result holds until the reset that follows. */
    public void redefine(Plan plan, Request request) {
        if (plan.state() != Plan.State.IDLE
                && plan.state() != Plan.State.RESTING
                && publisher.interrupt(plan, Upset.MOVED)) {
            placer.clear(plan, Plan.State.WAITING);
        }
        plan.search = request.search();
        plan.exactAt = 0;
        plan.idealMeters = Math.min(plan.idealMeters, plan.search.limitMeters);
        plan.charge();
    }

    /** Lets a plan that was left behind go on from what its reader holds. */
    public void resume(Plan plan) {
        start(plan, 0);
    }

    private void start(Plan plan, double lastMeters) {
        if (plan.search.byIds != null) {
            idQueries.open(plan, plan.search.byIds, timeline.newest());
            return;
        }
        if (plan.search.isNearest()) {
            plan.exactAt = 0;
            reach.start(plan, plan.lonE7, plan.latE7, lastMeters);
        }
        plan.floor = timeline.newest();
        plan.toldCount = -1;
        plan.homeless = false;
        placer.enqueue(plan);
        plan.charge();
    }

    public void close(Plan plan) {
        idQueries.close(plan);
        placer.untie(plan);
        placer.clear(plan, Plan.State.IDLE);
    }

    /** Closes it once its reader has had what changes it can get. */
    public void halt(Plan plan) {
        if (plan.search.byIds == null) {
            publisher.pause(plan);
        }
        close(plan);
    }

    /** Sets a nearest query aside if it has grown beyond the one part for which it was let in. It comes back once its parts fit. */
    public boolean takeBackGrowth(Plan plan) {
        if (!plan.search.isNearest() || plan.parts <= 1 || !publisher.interrupt(plan, Upset.RESTED)) {
            return false;
        }
        plan.homeless = true;
        resting.setAsideForMemory(plan, env.nanos());
        return true;
    }

    /** Gives a nearest query or a circle a new place. Its reader's result holds until the reset that follows. */
    public void recentre(Plan plan, int lonE7, int latE7) {
        publisher.pause(plan);
        Request request = searches.at(plan.search, lonE7, latE7);
        if (plan.isResting() && !plan.search.isNearest()) {
            plan.search = request.search();
            plan.exactAt = 0;
        } else {
            open(plan, request, 0);
        }
    }

    /** Closes it, and gives it the search for a {@link #recentre}. */
    public void prepare(Plan plan, Request request) {
        close(plan);
        plan.search = request.search();
    }

    /** Moves a part of a one-shot query that still waits for a late host to a twin that is ahead. */
    public void hurry(Plan plan) {
        if (plan.state() != Plan.State.STARTING) {
            return;
        }
        for (int part = plan.firstPart; part != NONE; part = table.next(part)) {
            Route route = table.route(part);
            Twins twins = route.isServing() ? hosts.map().twinsOf(route.box) : null;
            Route quicker =
                    twins == null ? route : plan.among(twins, env.nanos()).quickerThan(route, env.nanos());
            if (!quicker.equals(route)) {
                publisher.relocate(plan, quicker, Upset.RESCUED);
                return;
            }
        }
    }

    @Override
    public void onEntries(long snapshot, ByteString entries) {
        entry.open(entries);
        ahead.open(entries);
        for (int count = table.fetch(ahead); count > 0; count = table.fetch(ahead)) {
            for (int i = 0; i < count && entry.next(); i++) {
                if (!table.pass(snapshot, entry)) {
                    onEntry(snapshot);
                }
            }
        }
    }

    @Override
    public void onReported(HostLink link) {
        publisher.onReported(link.number, link.reported.newest());
        notices.forEach(this::onNotice);
        notices.clear();
    }

    @Override
    public void onPartsLost(Predicate<Route> lost) {
        loseParts(part -> lost.test(table.route(part)));
    }

    @Override
    public void onSessionEnded(HostLink link) {
        loseParts(part -> table.route(part).link.equals(link) && table.isInstalled(part));
    }

    @Override
    public void onMapChanged() {
        placer.queue.onMapChanged();
        migration.onMapChanged();
    }

    /** Called in each turn, once its results have been delivered. */
    public void renewBudget() {
        placer.queue.renewBudget();
        placer.backlogs.settle();
    }

    /** Called after the hosts have been judged. */
    public void migrate() {
        migration.onCut(publisher);
    }

    /** Places some of the plans that wait, and returns whether another turn would do more. */
    public boolean placeSome() {
        boolean changingOver = placer.changeover.turn(publisher);
        placer.placeSome(publisher::onPlaced);
        return placer.queue.hasDue() || changingOver || placer.mirrors.haveWork();
    }

    /** Adds to the orders that are about to leave. Returns whether first results will need more cuts. */
    public boolean pace() {
        placer.firstResults.serve(env.nanos());
        return !placer.firstResults.isEmpty();
    }

    /** After this, every live reader has all changes up to the newest snapshot that its hosts have in common. */
    public void publishAll() {
        publisher.publishAll();
    }

    /** The same for one audience. */
    public void publish(Audience audience) {
        publisher.publish(audience);
    }

    /** Lets the queries that wait for a scout go on. It comes before the plans are published. */
    public void consultScouts() {
        placer.scouts.publish(publisher);
    }

    /** Lets the queries that mirrors answer go on. Returns whether they have any news. */
    public boolean serveGuests() {
        return placer.mirrors.serve(publisher);
    }

    /** Like {@link #publishAll}, for the queries by id. */
    public void publishFollowed() {
        idQueries.publish(env.nanos());
    }

    /** The gateway is short of time. */
    public void shed(Strain strain) {
        double total = dear.totalAtGateway();
        if (total <= LEAST_LOAD_TO_SHED) {
            return;
        }
        for (DearPlans.Cost cost : strain.toShed(dear::atGateway, DearPlans.Cost::load, total)) {
            if (cost.plan().mirror != null) {
                dear.note(cost.plan(), cost.load(), env.nanos());
                resting.setGuestAside(cost.plan(), cost.load(), env.nanos());
            } else if (table.find(cost.part()) != NONE) {
                giveWay(table.find(cost.part()), Resting.Cause.GATEWAY_TIME, cost.load());
            }
        }
    }

    /** Called several times a second, with the share of the gateway's thread that is taken. */
    public void tick(double load) {
        resting.review(load, env.nanos());
        idQueries.review(env.nanos(), this::resume);
        dear.tick(env.nanos());
        costs.tick(env.nanos());
        placer.changeover.review(publisher);
        placer.mirrors.review();
        placer.tidy();
        publisher.tidy(timeline.newest() - UNTIDY_MICROS);
    }

    public void describe(GatewayStatus.Builder status) {
        dear.describe(status.setBorderQueries(placer.parts.borderPlans())
                .setRestingQueries(resting.size() + idQueries.restingQueries()));
    }

    private static boolean isMove(Plan plan, Request request) {
        return plan.state() != Plan.State.IDLE && plan.search.isSameNearestAs(request.search());
    }

    /** The plan keeps its parts, so that the hosts can move them in place. One that rests goes on resting. */
    private void move(Plan plan, Request request) {
        placer.untie(plan);
        reach.move(plan, table, request.lonE7(), request.latE7());
        plan.floor = Math.max(timeline.newest(), plan.exactAt);
        plan.exactAt = 0;
        if (plan.state() != Plan.State.RESTING) {
            placer.enqueue(plan);
        }
    }

    private void loseParts(IntPredicate lost) {
        for (int slot = 0; slot < table.slots(); slot++) {
            if (table.routeAt(slot) != null && lost.test(slot)) {
                lose(slot);
            }
        }
    }

    private void lose(int part) {
        if (publisher.interrupt(table.plan(part), Upset.LOST)) {
            placer.parts.end(part);
        }
    }

    private void onEntry(long snapshot) {
        int part = table.find(entry.part());
        if (part == NONE) {
            return;
        }
        switch (entry.kind()) {
            case WHOLE, UNFINISHED -> {
                if (!publisher.onChange(part, snapshot, entry)) {
                    notices.add(new Notice(entry.part(), entry.kind(), 0));
                }
            }
            case AWAITING_PULL -> placer.firstResults.wantPull(part);
            case PUT_OFF -> publisher.onPutOff(part);
            case DEAR, EVICTED, REFUSED, ENDED -> notices.add(new Notice(entry.part(), entry.kind(), entry.measure()));
        }
    }

    private void onNotice(Notice notice) {
        int part = table.find(notice.part);
        if (part == NONE) {
            return;
        }
        switch (notice.kind) {
            case DEAR -> {
                dear.note(table.plan(part), notice.load, env.nanos());
                costs.onDear(notice.part, notice.load, env.nanos());
            }
            case EVICTED -> giveWay(part, Resting.Cause.HOST_TIME, notice.load);
            case REFUSED ->
                giveWay(
                        part,
                        notice.load == PartialEntries.LACKS_MAP ? Resting.Cause.HOST_MAP : Resting.Cause.HOST_MEMORY,
                        0);
            case ENDED -> lose(part);
            case WHOLE, UNFINISHED, AWAITING_PULL, PUT_OFF ->
                giveWay(placer.snapshots.lastPart(table.plan(part)), Resting.Cause.HOST_LATE, 0);
        }
    }

    private void onLackOfRoom(Plan plan) {
        resting.setAsideForMemory(plan, env.nanos());
    }

    private void giveWay(int part, Resting.Cause cause, double load) {
        dear.note(table.plan(part), load, env.nanos());
        resting.giveWay(part, cause, load, env.nanos());
    }
}

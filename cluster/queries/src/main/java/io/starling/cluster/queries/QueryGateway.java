package io.starling.cluster.queries;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.api.v1.GatewayStatus;
import io.starling.api.v1.Query;
import io.starling.cluster.cuts.ReadBarrier;
import io.starling.cluster.cuts.Stage;
import io.starling.cluster.cuts.Strain;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Sidework;
import io.starling.cluster.env.Timer;
import io.starling.cluster.events.FenceReads;
import io.starling.cluster.follows.Follows;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.QueryPort.Subscriber;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Unready;
import io.starling.cluster.queries.hosts.Hosts;
import io.starling.cluster.queries.limits.Commons;
import io.starling.cluster.queries.limits.SharedRoom;
import io.starling.cluster.queries.oneshots.Batches;
import io.starling.cluster.queries.oneshots.OneShots;
import io.starling.cluster.queries.plans.Plans;
import io.starling.cluster.queries.plans.Request;
import io.starling.cluster.queries.streams.Mailbox;
import io.starling.cluster.queries.streams.Streams;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.spaces.Accounts;
import io.starling.cluster.timeline.Timeline;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.View;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * One of the actors that answer a gateway's queries, standing and one-shot, from the regions. It keeps time for the others: at
 * each cut it starts what is due and sends the hosts their orders, and once their frames have come it sends the streams
 * theirs.
 */
final class QueryGateway implements Actor {
    /** How long results wait for those of their stream's other hosts, to share their frames. */
    private static final long LINGER_NANOS = MILLISECONDS.toNanos(3);

    /** Few hosts make few frames anyway, and a subscriber can read one's results while the others work. */
    private static final long LINGER_NANOS_PER_HOST = 60_000;

    /** Streams get progress and hosts are judged this often, even if nothing arrives. */
    private static final long TICK_NANOS = MILLISECONDS.toNanos(25);

    private static final long REPORT_NANOS = MILLISECONDS.toNanos(100);
    private static final long IDLE_NANOS = 10 * REPORT_NANOS;

    final Env env;
    final WatchPolls polls;

    private final Commons commons;
    private final Timeline timeline;
    private final OverdueWarnings warnings;
    private final ReadBarrier barrier;
    private final Mailbox mailbox;
    private final Hosts hosts;
    private final Follows follows;
    private final FenceReads fences;
    private final Plans plans;
    private final Streams streams;
    private final OneShots oneShots;
    private final Batches batches;
    private final Strain strain;
    private final GatewayReports.Reporter reporter;
    private final LongConsumer published;
    private final Timer linger;
    private final Timer tick;

    private volatile Optional<Unready> lackOfHosts = Optional.empty();
    private boolean cutArrived;
    private long reviewedNanos;
    private boolean ordersDue;
    private boolean pacing;

    /** The streams may have something to send, and have waited long enough for more. */
    private boolean news;

    private boolean newsDue;
    private long sentNanos;
    private long reportedNanos;

    QueryGateway(Env env, Commons commons, GatewayReports reports, Accounts spaces) {
        this.env = env;
        this.commons = commons;
        timeline = new Timeline(env, spaces, commons.actors);
        warnings = new OverdueWarnings(env, timeline);
        barrier = new ReadBarrier(env);
        mailbox = new Mailbox(env);
        hosts = new Hosts(env, timeline, commons);
        follows =
                new Follows(env, timeline, commons.heapBytes, limit -> commons.share(Commons.Buffer.SIGHTINGS, limit));
        plans = new Plans(env, hosts, follows, timeline, commons);
        streams = new Streams(env, mailbox, timeline, barrier, plans, commons);
        oneShots = new OneShots(env, timeline, barrier, plans, commons);
        batches = new Batches(env, timeline, barrier, plans, oneShots, commons);
        var sidework = new Sidework(env);
        fences = new FenceReads(env, timeline, barrier, sidework, commons.heapBytes);
        polls = new WatchPolls(env, mailbox, timeline, streams, sidework, commons.actors);
        strain = new Strain(env.nanos());
        reporter = reports.reporter(env, commons.actor);
        reportedNanos = env.nanos();
        reviewedNanos = reportedNanos;
        sentNanos = reportedNanos;
        published = Stage.PUBLISHED.meter(env);
        linger = new Timer(env, () -> newsDue = true);
        tick = new Timer(env, () -> newsDue |= env.nanos() - sentNanos >= TICK_NANOS);
        tick.setAt(reportedNanos + REPORT_NANOS);
    }

    void query(Query query, Reply<Answers> reply) {
        long arrivedNanos = env.nanos();
        // With moves, since the places in the answer must be those of its snapshot.
        Request request = plans.searches.of(query, true);
        oneShots.admit(request, reply)
                .ifPresent(chargedBytes -> mailbox.post(() -> {
                    oneShots.room().charge(-chargedBytes);
                    batches.makeRoomFor(plans.moreBytesFor(request, null));
                    oneShots.add(request, reply, arrivedNanos);
                }));
    }

    void queryAll(List<Query> queries, Reply<List<Answers>> reply) {
        batches.admit(queries, reply, env.nanos()).ifPresent(mailbox::post);
    }

    /** Any thread may use it. */
    SharedRoom roomForOneShots() {
        return oneShots.room();
    }

    QueryPort.Stream open(Account account, Subscriber subscriber) {
        return streams.connect(account, subscriber);
    }

    Optional<Unready> unready() {
        return timeline.lease.unready(env.nanos()).or(() -> lackOfHosts);
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        switch (message.getBodyCase()) {
            case VIEW -> onView(message.getView());
            case CUT -> onCut(message.getCut());
            case REPORT -> onReport(message.getReport());
            case SIEVE -> newsDue |= warnings.onWord(from, message);
            case LATE -> {
                timeline.lists.onList(from, message.getLate());
                newsDue = true;
            }
            case WATCH_POLL -> {
                polls.onPoll(from, message.getWatchPoll());
                newsDue = true;
            }
            case WATCH_POLL_ANSWER -> polls.onAnswer(from.node(), message.getWatchPollAnswer());
            case REGION -> onHostMessage(from, message);
            case LEDGER -> {
                if (message.getLedger().hasFences()) {
                    fences.onAnswer(from.node(), message.getLedger().getFences());
                } else {
                    follows.onReport(from.node(), message.getLedger().getFollowReport());
                    news = true;
                }
            }
            default -> {}
        }
    }

    FenceReads fences() {
        return fences;
    }

    @Override
    public void onLoss(Address to) {
        fences.onLoss(to);
    }

    @Override
    public void onRoom(Address to) {
        hosts.onRoom(to);
    }

    @Override
    public void onIdle() {
        mailbox.empty();
        publish();
        plans.renewBudget();
        if (cutArrived || env.nanos() - reviewedNanos >= TICK_NANOS) {
            reviewedNanos = env.nanos();
            ordersDue = true;
            if (!streams.isEmpty()) {
                hosts.prepareForRush();
            }
            hosts.review(plans);
            plans.migrate();
            commons.chargeBuffers(env.room());
        }
        if (cutArrived) {
            cutArrived = false;
            batches.onCut();
            oneShots.onCut();
            streams.onCut();
            follows.onCut();
        }
        boolean unfinished = streams.turn();
        unfinished |= plans.placeSome();
        if (ordersDue && (!unfinished || env.nanos() - reviewedNanos >= LINGER_NANOS)) {
            ordersDue = false;
            pacing = plans.pace();
            hosts.sendOrders(plans);
        }
        if (unfinished) {
            env.execute(() -> {}); // Asks for another turn, after the messages that have come meanwhile.
        }
        boolean awaitsCut = streams.awaitsCut()
                || !oneShots.isEmpty()
                || !batches.isEmpty()
                || pacing
                || hosts.haveInstallsToSend();
        if (awaitsCut) {
            barrier.want();
        }
        if (env.nanos() - reportedNanos >= REPORT_NANOS) {
            report();
        }
        setTimers();
        mailbox.setDueSoon(awaitsCut);
    }

    private void onReport(Report report) {
        if (report.hasOwnMajority()) {
            timeline.lease.onOwnMajority(report.getOwnMajority());
        } else {
            lackOfHosts = report.getCutOff().isEmpty()
                    ? Optional.empty()
                    : Optional.of(new Unready(Unready.Cause.CUT_OFF, report.getCutOff(), env.nanos()));
        }
    }

    private void onView(View view) {
        timeline.lease.onView(view);
        warnings.onView(view);
        hosts.onView(view, plans);
        follows.onView(view);
        fences.onView(view);
        polls.onView(view);
    }

    private void onCut(Cut cut) {
        timeline.onCut(cut);
        streams.beforeSnapshot(timeline.newest());
        barrier.onCut(cut);
        fences.onCut(cut);
        cutArrived = true;
        newsDue |= news || !hosts.haveParts();
    }

    private void onHostMessage(Address from, Envelope message) {
        long beganNanos = env.nanos();
        streams.beforeSnapshot(message.getRegion().getFrame().getSnapshot());
        long snapshot = hosts.onMessage(from, message.getRegion(), plans);
        if (snapshot != 0) {
            env.recycle(message);
            news = true;
            strain.onSnapshot(snapshot, beganNanos);
        }
        strain.onWork(env.nanos() - beganNanos);
    }

    private void publish() {
        long beganNanos = env.nanos();
        plans.consultScouts();
        news |= plans.serveGuests();
        plans.publishFollowed();
        streams.beforeSnapshot(follows.published());
        batches.reply();
        oneShots.reply();
        if (newsDue || (news && hosts.areLevel())) {
            news = false;
            newsDue = false;
            linger.cancel();
            sentNanos = beganNanos;
            streams.sendAll();
            published.accept(timeline.newestReported());
        } else if (news) {
            streams.sendLevel();
        }
        long now = env.nanos();
        strain.onWork(now - beganNanos);
        if (strain.review(now)) {
            plans.shed(strain);
        }
    }

    /** While the cuts and the hosts keep time, neither timer ever wakes the thread. */
    private void setTimers() {
        if (news) {
            linger.setBy(env.nanos() + Math.min(LINGER_NANOS, LINGER_NANOS_PER_HOST * hosts.count()));
        }
        boolean idle = streams.isEmpty() && oneShots.isEmpty() && batches.isEmpty() && !hosts.haveSessions();
        tick.setAt(idle ? reportedNanos + IDLE_NANOS : sentNanos + Math.min(0, reviewedNanos - sentNanos) + TICK_NANOS);
    }

    private void report() {
        long now = env.nanos();
        streams.endHopeless();
        oneShots.tick();
        batches.tick();
        follows.keepSessions();
        plans.tick(strain.load());
        GatewayStatus.Builder status = GatewayStatus.newBuilder().setBusy(env.busy());
        hosts.describe(status);
        plans.describe(status);
        long snapshot = streams.describe(status);
        status.setAgeMs((int) NANOSECONDS.toMillis(Math.max(0, timeline.ageNanos(snapshot, now))));
        reporter.report(status.build(), fences.readers(), streams.staleQueries(), (now - reportedNanos) / 1e9);
        reportedNanos = now;
    }
}

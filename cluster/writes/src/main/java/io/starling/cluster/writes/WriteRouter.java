package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.cluster.copies.Mail;
import io.starling.cluster.copies.ShardMap;
import io.starling.cluster.cuts.Lease;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.KeepAlives;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Intake;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Tickets;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import io.starling.cluster.reads.LedgerReads;
import io.starling.cluster.sources.SourceDesk;
import io.starling.cluster.spaces.SpaceDesk;
import io.starling.cluster.tickets.LateWrites;
import io.starling.cluster.tickets.Sieve;
import io.starling.cluster.tickets.Speakers;
import io.starling.cluster.tickets.Voice;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.CutMessage;
import io.starling.cluster.wire.CutNotice;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.SieveMessage;
import io.starling.cluster.wire.View;
import io.starling.model.SpacePrefix;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The actor of a gateway's side of the ledger. It hands calls and messages to the parts of this package. */
public final class WriteRouter implements Actor, WritePort {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Env env;
    private final Lease lease;
    private final ShardMap shardMap = new ShardMap();
    private final SnapshotTimes times = new SnapshotTimes();
    private final Excuses excuses = new Excuses();
    private final Packers packers;
    private final Entrance entrance;
    private final Sieve sieve;
    private final LateWrites late;
    private final Voice voice;
    private final FailedWrites failures;
    private final Runnable wake;
    private final OfferedRate rate;
    private final RequestQueue requests;
    private final Credit credit;
    private final CopyLinks links;
    private final CommonRows common;
    private final GatewayLog log;
    private final SpaceDesk spaces;
    private final SourceDesk sources;
    private final Beats beats;
    private final LedgerReads reads;

    private int growthLimit;

    /** When a cut last said that the log is open. */
    private long openNanos;

    private long reviewedNanos;
    private boolean wasPressing;

    private boolean ticking;
    private long tickDueNanos;

    public WriteRouter(Env env) {
        this.env = env;
        openNanos = env.nanos();
        reviewedNanos = openNanos;
        lease = new Lease(env::nanos);
        rate = new OfferedRate(env, TICK_NANOS);
        voice = new Voice(env);
        packers = new Packers(env);
        sieve = new Sieve(env, voice, shardMap::copies, () -> growthLimit);
        credit = new Credit(env.nanos());
        requests = new RequestQueue(env, this::onArrivals);
        spaces = new SpaceDesk(env, shardMap);
        sources = new SourceDesk(env, lease, this::wantCut, spaces.accounts::isDeleted);
        failures = new FailedWrites(env, voice, spaces.accounts, packers);
        late = new LateWrites(env, voice, spaces.accounts, sieve, times);
        var limits = new SpaceLimits(env, spaces.accounts, voice.book);
        entrance = new Entrance(env, limits, lease, excuses, packers, requests, voice.book, failures, credit);
        links = new CopyLinks(env, this::followingRoundNanos);
        common = new CommonRows(env, lease, this::onArrivals);
        log = new GatewayLog(
                common,
                env,
                links,
                excuses,
                times,
                new BatchEncoder(env, packers.seed, times::newest),
                credit,
                spaces.turns);

        beats = new Beats(env, requests, log, times, sources, voice);
        reads = new LedgerReads(env, shardMap, lease);
        wake = () -> env.execute(this::reviewTickets);
        wake.run();
    }

    public Voice voice() {
        return voice;
    }

    public SpaceDesk spaces() {
        return spaces;
    }

    public LedgerReads reads() {
        return reads;
    }

    public CommonRows commonRows() {
        return common;
    }

    @Override
    public long nanos() {
        return env.nanos();
    }

    @Override
    public Optional<String> lastingRefusal() {
        return lease.lastingRefusal(env.nanos());
    }

    @Override
    public long stampTime() {
        return entrance.stampTime();
    }

    @Override
    public void attach(Intake next) {
        voice.attach(next);
    }

    @Override
    public void write(Writes request, Arrival arrival, Consumer<ByteString> reply) {
        if (request.hasQueue() && arrival.kind() != Arrival.Kind.BULK) {
            if (request.isBehind() && request.count() == 0) {
                ByteString empty = new EncodedReply(request, this::stampTime).finish();
                sources.sayBehindAndWait(request.space(), () -> reply.accept(empty));
                return;
            }
            sources.sayBehind(request.space(), request.isBehind());
        }
        entrance.offer(request, arrival, reply);
    }

    @Override
    public Tickets tickets() {
        return failures;
    }

    @Override
    public void vouch(VouchRequest request, Reply<VouchReply> reply) {
        sources.vouch(request, reply);
    }

    @Override
    public void get(String id, Reply<GetReply> reply) {
        reads.get(SpacePrefix.DEFAULT, id, reply);
    }

    @Override
    public Export export() {
        return reads.export(SpacePrefix.DEFAULT);
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        switch (message.getBodyCase()) {
            case VIEW -> onView(message.getView());
            case CUTS -> onNotice(from, message.getCuts());
            case REPORT -> onReport(message.getReport());
            case SIEVE -> onSieve(from, message.getSieve());
            case LATE -> late.onAsked(from);
            case LEDGER -> onLedgerMessage(from, message.getLedger());
            case KEEP_ALIVE -> KeepAlives.send(env, from);
            default -> {}
        }
    }

    @Override
    public void onRoom(Address to) {
        links.pump();
        sendHeld();
    }

    @Override
    public void onLoss(Address to) {
        if (to.slot() == Address.LEDGER) {
            log.probe();
        }
    }

    /** What has missed its round does not wait for the next. */
    private void sendHeld() {
        if (log.holdsAny()) {
            log.send();
            beats.want();
        }
    }

    private void onSieve(Address from, SieveMessage message) {
        if (message.getSealed().getNode().equals(env.self().node())) {
            log.onSealed(message.getSealed());
        } else if (sieve.onFindings(from, message)) {
            beats.wantBarrier();
        }
    }

    private void reviewTickets() {
        // After a pause of its own, the cuts that say that its log is open may be waiting to be read.
        boolean awake = env.nanos() - reviewedNanos < TICK_NANOS;
        reviewedNanos = env.nanos();
        if (awake && env.nanos() - openNanos > TICK_NANOS + Sieve.TICK_NANOS) {
            log.expire();
            log.forEachUnanswered(failures::onStranded);
        }
        if (failures.place()) {
            spaces.wantList();
        }
        late.tick();
        sieve.tick();
        boolean pressing = Speakers.isPressing(voice.word(env.nanos()));
        if (pressing != wasPressing) {
            beats.wantBarrier();
        }
        wasPressing = pressing;
        if (!voice.book.sleeps(wake)) {
            env.schedule(Sieve.TICK_NANOS, this::reviewTickets);
        }
    }

    private void onReport(Report report) {
        if (report.hasOwnMajority()) {
            lease.onOwnMajority(report.getOwnMajority());
        } else if (report.hasFullDisks()) {
            excuses.onFullDisks(report.getFullDisks());
        } else {
            beats.onReport(report);
        }
    }

    private void onView(View view) {
        beats.onView(view);
        lease.onView(view);
        spaces.onView(view);
        reads.onView(view);
        late.onView(view);
        boolean moved = shardMap.onShards(view.getShardsList());
        links.onView(view, shardMap);
        if (moved) {
            log.probe();
        }
    }

    private void onNotice(Address from, CutMessage message) {
        if (!beats.isNews(message)) {
            return;
        }
        CutNotice notice = message.getNotice();
        env.maps().names.onNotice(notice);
        Cut cut = sources.onNotice(notice, times.onNotice(notice, env.nanos()));
        env.send(
                new Address(env.self().node(), Address.QUERIES),
                Envelope.newBuilder().setCut(cut).build());
        voice.onNotice(notice);
        openNanos = notice.getWriter().getSealed() ? openNanos : env.nanos();
        growthLimit = notice.getGrowthLimit();
        log.onLimit(notice.getGrowthLimit());
        log.onRecord(notice.getWriter());
        if (notice.hasAskedNanos()) {
            credit.onRoundTrip(
                    env.nanos() - notice.getAskedNanos(), notice.getClear().getOverdue(), env.nanos());
        }
        log.onNotice(notice);
        log.probeIfStuck();
        packers.onNotice(notice);
        entrance.onNotice(message.getCluster(), notice);
        lease.onCut(cut);
        entrance.onCut(cut);
        reads.onCut(cut);
        late.onCut(cut);
        spaces.onCut(from.node(), cut);
        beats.onNotice(from, notice);
        if (log.awaitsCut()) {
            beats.wantBarrier();
        }
    }

    private void wantCut() {
        beats.wantBarrier();
    }

    private long followingRoundNanos() {
        return beats.followingRoundNanos();
    }

    private void onLedgerMessage(Address from, LedgerMessage message) {
        if (message.hasOutcomes()) {
            message.getOutcomes().getOutcomesList().forEach(log::onOutcome);
        } else if (message.hasReceipt()) {
            log.onReceipt(from.node(), message.getReceipt());
            credit.onLedgerDistance(links.distanceNanos());
            sendHeld();
        } else if (message.hasFollowReport()) {
            late.onReport(from.node(), message.getFollowReport());
        } else if (message.hasSpaces()) {
            spaces.onMessage(from, message.getSpaces());
            if (message.getSpaces().hasTurn()) {
                sendHeld();
            }
        } else {
            reads.onMessage(from, message);
        }
    }

    /** Follows the first request after a beat, and each batch's worth. */
    private void onArrivals() {
        if (requests.bytes() >= Mail.ENOUGH_BYTES) {
            requests.drainTo(log);
            log.send();
        }
        beats.want();
        keepTicking();
    }

    /** The timer runs only while there is work, so that an idle gateway costs little. */
    private void keepTicking() {
        if (!ticking) {
            ticking = true;
            tickDueNanos = env.nanos() + TICK_NANOS;
            env.schedule(TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        // After a pause of its own, the cuts that tell what became of its writes may be waiting to be read.
        if (env.nanos() - tickDueNanos < TICK_NANOS) {
            lease.refusal(env.nanos()).ifPresent(log::refuseAll);
        }
        log.expire();
        links.tick();
        log.probeIfStuck();
        long perSecond = rate.report(entrance.takeOffered());
        boolean hasWork = !log.isIdle() || requests.bytes() > 0;
        if (hasWork) {
            beats.want();
        }
        if (hasWork || perSecond > 0) {
            keepTicking();
        }
    }
}

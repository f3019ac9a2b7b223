package io.starling.cluster.writes;

import com.google.protobuf.ByteString;
import io.starling.api.v1.GetReply;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Knocks;
import io.starling.cluster.env.Lease;
import io.starling.cluster.env.RecentShare;
import io.starling.cluster.ledger.Mail;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Intake;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import io.starling.cluster.wire.Beat;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.CutMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.Report;
import io.starling.cluster.wire.Turn;
import io.starling.cluster.wire.View;
import io.starling.cluster.wire.WritesReport;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The actor that takes a gateway's writes to the ledger, and is the gateway's link to the cutter. */
public final class WriteRouter implements Actor, WritePort {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Requests come unevenly, so a gateway is expected in each round until so many in a row have had no batch. */
    private static final int MOST_EMPTY_BEATS = 3;

    private final Env env;
    private final Lease lease = new Lease();
    private final ShardMap shardMap = new ShardMap();
    private final SnapshotTimes times = new SnapshotTimes();
    private final RecentShare rate = new RecentShare(5 * TICK_NANOS);
    private final RequestQueue inbox;
    private final GatewayLog writer;
    private final Rhythm rhythm;
    private final LedgerReads reads;

    private volatile Intake intake;
    private @Nullable Address cutter;
    private long cluster;
    private long step;
    /** The last batch that a beat has named. */
    private long sent;

    private int emptyBeats = MOST_EMPTY_BEATS;

    private boolean barrierWanted;
    private boolean watched;
    private boolean ticking;
    private long tickNanos;

    public WriteRouter(Env env) {
        this.env = env;
        intake = env::nanos;
        tickNanos = env.nanos();
        inbox = new RequestQueue(env, lease, this::onArrivals);
        rhythm = new Rhythm(env, this::beat);
        writer = new GatewayLog(env, shardMap, times, rhythm);
        reads = new LedgerReads(env, shardMap, lease);
    }

    @Override
    public long nanos() {
        return env.nanos();
    }

    @Override
    public void attach(Intake next) {
        intake = next;
    }

    @Override
    public void write(Writes request, Arrival arrival, Consumer<ByteString> reply) {
        inbox.offer(request, arrival, reply);
    }

    @Override
    public void get(String id, Reply<GetReply> reply) {
        reads.get(id, reply);
    }

    @Override
    public Export export() {
        return reads.export();
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        switch (message.getBodyCase()) {
            case VIEW -> onView(message.getView());
            case CUTS -> onTurn(from, message.getCuts());
            case REPORT -> onReport(message.getReport());
            case LEDGER -> onLedgerMessage(from, message.getLedger());
            case KNOCK -> Knocks.send(env, from);
            default -> {}
        }
    }

    private void onView(View view) {
        cluster = view.getCluster();
        lease.onView(view);
        if (shardMap.onShards(view.getShardsList())) {
            writer.resend(true);
        }
    }

    private void onTurn(Address from, CutMessage message) {
        Turn turn = message.getTurn();
        if (message.getCluster() != cluster
                || message.getIncarnation() != env.incarnation()
                || turn.getNumber() <= step) {
            return;
        }
        step = turn.getNumber();
        Cut cut = times.onTurn(turn, env.nanos());
        env.send(local(Address.QUERIES), Envelope.newBuilder().setCut(cut).build());
        writer.onLimit(turn.getRoom());
        writer.onRecord(turn.getWriter());
        writer.resend(false);
        inbox.prepare(turn);
        lease.onCut(cut);
        inbox.onTurn(turn);
        reads.onCut(cut);
        intake.handedNanos(); // So that the answer is a recent one by the time of the beat.
        boolean newCutter = !from.equals(cutter);
        cutter = from;
        rhythm.onCut(turn, newCutter);
    }

    private void onReport(Report report) {
        if (report.hasQueries()) {
            watched = report.getQueries().getStreams() > 0;
        } else if (report.getBarrier()) {
            barrierWanted = true;
            rhythm.want();
        }
    }

    private void onLedgerMessage(Address from, LedgerMessage message) {
        if (message.hasOutcomes()) {
            message.getOutcomes().getOutcomesList().forEach(writer::onOutcome);
        } else {
            reads.onMessage(from, message);
        }
    }

    /** Follows the first request after a beat, and each batch's worth. */
    private void onArrivals() {
        if (inbox.bytes() >= Mail.ENOUGH_BYTES) {
            inbox.drainTo(writer);
            writer.send();
        }
        rhythm.want();
        keepTicking();
    }

    private void beat() {
        // Whatever was handed over before this time is in the inbox by now.
        long handedNanos = intake.handedNanos();
        inbox.drainTo(writer);
        writer.send();
        long now = env.nanos();
        var beat = Beat.newBuilder()
                .setSentNanos(now)
                .setHeard(times.newest())
                .setBarrier(barrierWanted)
                .setWatched(watched)
                .setRefusing(inbox.keepsRefusing(now));
        writer.describe(beat, handedNanos);
        emptyBeats = beat.getSent() != sent ? 0 : Math.min(emptyBeats, MOST_EMPTY_BEATS) + 1;
        sent = beat.getSent();
        if (emptyBeats > 0 && emptyBeats <= MOST_EMPTY_BEATS) {
            writer.sendNothing(emptyBeats < MOST_EMPTY_BEATS);
        }
        beat.setContinues(cutter != null && (barrierWanted || emptyBeats < MOST_EMPTY_BEATS));
        if (cutter != null) {
            var message = CutMessage.newBuilder()
                    .setCluster(cluster)
                    .setIncarnation(env.incarnation())
                    .setBeat(beat);
            env.send(cutter, Envelope.newBuilder().setCuts(message).build());
        }
        rhythm.onBeat(beat.getContinues());
        intake.expectBeat(rhythm.nextRoundNanos());
        barrierWanted = false;
    }

    /** The timer runs only while there is work, so that an idle gateway costs little. */
    private void keepTicking() {
        if (!ticking) {
            ticking = true;
            env.schedule(TICK_NANOS, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        lease.refusal(env.nanos()).ifPresent(reason -> writer.fail(0, reason));
        writer.expire();
        long now = env.nanos();
        long offered = inbox.takeOffered();
        rate.add(offered * 1e9 / Math.max(TICK_NANOS, now - tickNanos), now - tickNanos);
        tickNanos = now;
        long perSecond = (long) rate.get();
        var report = Report.newBuilder().setWrites(WritesReport.newBuilder().setPerSecond(perSecond));
        env.send(local(Address.AGENT), Envelope.newBuilder().setReport(report).build());
        if (!writer.isIdle() || inbox.bytes() > 0) {
            rhythm.want();
        }
        if (!writer.isIdle() || perSecond > 0) {
            keepTicking();
        }
    }

    private Address local(int slot) {
        return new Address(env.self().node(), slot);
    }
}

package io.starling.cluster.queries.hosts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import io.starling.cluster.cuts.Strain;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.memory.Share;
import io.starling.cluster.parts.Install;
import io.starling.cluster.parts.PartCensus;
import io.starling.cluster.parts.Session;
import io.starling.cluster.parts.SessionBuffer;
import io.starling.cluster.queries.limits.Commons;
import io.starling.cluster.timeline.Reported;
import io.starling.cluster.timeline.Timeline;
import io.starling.cluster.wire.EntryBatch;
import io.starling.cluster.wire.Orders;
import io.starling.cluster.wire.PartialFrame;
import io.starling.cluster.wire.RegionMessage;
import io.starling.model.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The gateway's end of its sessions with one region host: the orders to send, and what the host has said of itself. */
public final class HostLink {
    /** How long a host goes on reporting after it was asked to, and how far its word on its spare time lags. */
    private static final long INTEREST_NANOS = MILLISECONDS.toNanos(300);

    /** Well before the host takes silence for the session's end. An unused one is forgotten after two of these. */
    private static final long KEEP_ALIVE_NANOS = MILLISECONDS.toNanos(1000);

    private static final int MESSAGE_BYTES = 1 << 20;

    private static final long MOST_UNHEARD_BYTES = 4L * MESSAGE_BYTES;
    /** A host keeps its frames until they are confirmed. */
    private static final long UNCONFIRMED_BYTES = 256 << 10;

    /** Parts that need not start go to a host only while it owes the gateway fewer first entries, so it sets their pace itself. */
    private static final int MOST_STARTING = 2000;

    /** Other gateways draw on a host's spare time too. */
    private static final int PROMISED_PARTS_OF_SPARE = 4;

    /** Above 0, and no other link of this gateway has had it. */
    public final int number;

    /** It outlasts a session, since what was said of earlier snapshots stays true. */
    public final Reported reported = new Reported();

    public final HostDelay delay;

    public final LackedMaps lackedMaps = new LackedMaps();

    /** An array of just this link, which nobody may change. */
    public final HostLink[] alone = {this};

    /** How many installs the host has not answered yet. */
    public int starting;

    /** Follows the table of parts, which must change before the order that goes with the change is given here. */
    public final PartCensus installed = new PartCensus();

    final Address address;
    final long incarnation;
    final List<Route> routes = new ArrayList<>();
    final Failover.Conduct conduct = new Failover.Conduct();

    private final Env env;
    private final Timeline timeline;
    private final Share starts;
    private final List<EntryBatch> batches = new ArrayList<>();
    private Session session;
    private SessionBuffer installs = new SessionBuffer();
    private Orders.Builder orders = Orders.newBuilder();
    private long unconfirmedBytes;
    private long sessionSnapshot;
    private long sentNanos;
    private long interestNanos;
    private long wantedNanos;

    private boolean saidOverdue;
    private float hostLoad;
    private boolean framesWait;
    private double promised;
    private long promisedNanos;

    HostLink(Env env, Timeline timeline, Address address, long incarnation, int number, Commons commons) {
        starts = commons.startsAt(address.node(), MOST_STARTING);
        this.env = env;
        this.timeline = timeline;
        this.address = address;
        this.incarnation = incarnation;
        this.number = number;
        session = new Session(env, address, env.incarnation(), (long) number << Integer.SIZE);
        sentNanos = env.nanos() - TimeUnit.DAYS.toNanos(1);
        interestNanos = sentNanos;
        wantedNanos = sentNanos;
        promisedNanos = sentNanos;
        delay = new HostDelay(
                timeline,
                reported,
                now -> session.unheardNanos(now),
                () -> env.silenceOnFullLink(address.node()),
                sentNanos);
    }

    public void install(Install install, ByteString query, ByteString polygons) {
        install.write(installs, query, polygons);
        sendIfFull();
    }

    public void drop(long part) {
        orders.addDrops(part);
        sendIfFull();
    }

    public void pull(long part) {
        orders.addPulls(part);
    }

    /** Makes the host report its snapshots for a while, because parts may come to it. */
    public void ask() {
        wantedNanos = env.nanos();
        interestNanos = wantedNanos;
    }

    /** The same, and it has only as long to answer as a host with parts, which is asked once it is overdue. */
    void askAsOverdue() {
        ask();
        delay.expect(true, env.nanos() - timeline.graceNanos());
    }

    /** Like {@link #ask}, only to compare another host with it. */
    void compare() {
        interestNanos = env.nanos();
    }

    boolean isWanted(long nowNanos) {
        return hasParts() || nowNanos - wantedNanos < INTEREST_NANOS;
    }

    public boolean isAvoided() {
        return conduct.avoided;
    }

    /** 0 unless it is avoided. Of such hosts the least late is the best. */
    long handicapNanos(long nowNanos) {
        return conduct.avoided ? 1 + delay.mostNanos(nowNanos) : 0;
    }

    /** Whether it has been well for long enough to get back the parts that left it. */
    public boolean isTrusted(long nowNanos) {
        return conduct.isTrusted(nowNanos);
    }

    /** While it does not, plans wait at the gateway, where one that changes again costs nothing more. */
    public boolean takesOrders() {
        return !session.isBackedUp() && session.unheardBytes() < MOST_UNHEARD_BYTES;
    }

    /** Whether it would soon start another part. */
    public boolean hasRoom() {
        return starting < starts.most() && takesOrders();
    }

    /** Whether it can be given a part that could also stay where it is. If that is not known, it is asked. */
    public boolean isAtEase(long nowNanos) {
        ask();
        return hasRoom() && !framesWait && delay.lateNanos(nowNanos) == 0;
    }

    /** Whether the host has time for a part that takes this share of a thread. If so, it is counted as taken. */
    public boolean takeTime(double load, Strain.Fill fill, long nowNanos) {
        if (nowNanos - promisedNanos > INTEREST_NANOS) {
            promisedNanos = nowNanos;
            promised = 0;
        }
        double spare = fill.spareAt(hostLoad);
        boolean room = isAtEase(nowNanos) && load < spare && promised < spare / PROMISED_PARTS_OF_SPARE;
        promised += room ? load : 0;
        return room;
    }

    public boolean hasAmpleTime() {
        return Strain.Fill.AMPLE.spareAt(hostLoad) > 0;
    }

    /** Whether it had no time to spare when it last spoke. */
    boolean isSaturated() {
        return Strain.isSaturatedAt(hostLoad);
    }

    boolean hasInstallsToSend() {
        return installs.size() + orders.getPullsCount() > 0;
    }

    void onRoom() {
        session.flush();
    }

    boolean hasParts() {
        return !installed.isEmpty();
    }

    boolean hasSession() {
        return hasParts() || !session.isUnused() || orders.getDropsCount() > 0;
    }

    /**
     * Sends the orders, if there are any or the host must hear from the gateway for another reason. One that is silent
     * is asked to answer at once. A live one does, even while the cuts pause or its feed turns to another ledger copy.
     */
    void sendIfDue(long nowNanos) {
        starts.settle(starting);
        boolean expected = hasParts() || nowNanos - interestNanos < INTEREST_NANOS;
        delay.expect(expected, nowNanos);
        long graceNanos = timeline.graceNanos();
        long sinceSentNanos = nowNanos - sentNanos;
        long unansweredNanos = session.unheardNanos(nowNanos);
        boolean overdue =
                expected && (hasParts() ? delay.silentNanos(nowNanos) : delay.unheardNanos(nowNanos)) > graceNanos;
        boolean inquiring = overdue || (expected && !hasParts()) || unansweredNanos > graceNanos;
        // A host that does not answer is asked less and less often.
        long pauseNanos = Math.max(graceNanos / 2, Math.min(unansweredNanos, KEEP_ALIVE_NANOS) / 4);
        boolean ordering = hasInstallsToSend() || (orders.getDropsCount() > 0 && sinceSentNanos >= graceNanos);
        boolean speaking = (inquiring && (unansweredNanos < 0 || sinceSentNanos >= pauseNanos))
                || (overdue && !saidOverdue)
                || session.hasMissed()
                || unconfirmedBytes >= UNCONFIRMED_BYTES
                || (hasParts() && sinceSentNanos >= KEEP_ALIVE_NANOS);
        // Empty orders show whether the host hears, and one of them that it has not confirmed is enough for that.
        boolean numbered = ordering || orders.getDropsCount() > 0 || unansweredNanos < 0;
        if ((ordering || speaking) && numbered && session.hasRoom()) {
            orders.setOverdue(overdue);
            send();
        } else if (speaking) {
            session.signal(
                    RegionMessage.newBuilder()
                            .setOrders(Orders.newBuilder()
                                    .setHostIncarnation(incarnation)
                                    .setOverdue(overdue)),
                    overdue);
            onSent(overdue);
        }
    }

    /** Whether the session has not been kept alive, so that the host is about to forget it. */
    boolean hasLapsed(long nowNanos) {
        return !session.isUnused()
                && session.unheardNanos(nowNanos) < 0
                && nowNanos - sentNanos >= 2 * KEEP_ALIVE_NANOS;
    }

    boolean owns(RegionMessage message) {
        return session.owns(message);
    }

    /** Returns whether the message is the next part of a frame. */
    boolean receive(RegionMessage message) {
        delay.onHeard(env.nanos());
        boolean next = session.receive(message);
        installs.reuseHeard(session);
        if (next) {
            PartialFrame frame = message.getFrame();
            hostLoad = frame.getLoad();
            framesWait = frame.getLate();
            for (EntryBatch batch : frame.getBatchesList()) {
                batches.add(batch);
                unconfirmedBytes += batch.getEntries().size();
            }
        }
        return next;
    }

    /** The entries of the frame that has just ended. */
    List<EntryBatch> takeBatches() {
        List<EntryBatch> whole = List.copyOf(batches);
        batches.clear();
        return whole;
    }

    /** Changes that are passed on unread keep their order only because of this. */
    void onReported(long snapshot) {
        if (snapshot < sessionSnapshot) {
            Invariant.check(false, "The %s went back from the snapshot %d to %d", this, sessionSnapshot, snapshot);
        }
        sessionSnapshot = snapshot;
        reported.add(snapshot);
    }

    /** Every part of the present session has ended. The host drops them all when it hears of the next. */
    void startSession() {
        session = new Session(env, address, env.incarnation(), session.id() + 1);
        installs = new SessionBuffer();
        orders = Orders.newBuilder();
        unconfirmedBytes = 0;
        sessionSnapshot = 0;
        batches.clear();
    }

    private void sendIfFull() {
        if (installs.size() + Long.BYTES * orders.getDropsCount() >= MESSAGE_BYTES) {
            send();
        }
    }

    /** No result of a query has a later snapshot than the newest, so its new parts cannot take it back in time. */
    private void send() {
        orders.setInstalls(installs.take()).setHostIncarnation(incarnation).setNotBefore(timeline.newest());
        orders.setCensus(installed.digest());
        session.send(RegionMessage.newBuilder().setOrders(orders));
        onSent(orders.getOverdue());
        orders = Orders.newBuilder();
    }

    private void onSent(boolean overdue) {
        saidOverdue = overdue;
        unconfirmedBytes = 0;
        sentNanos = env.nanos();
    }

    @Override
    public String toString() {
        return "host " + (address.slot() - Address.FIRST_HOST) + " of " + address.node();
    }
}

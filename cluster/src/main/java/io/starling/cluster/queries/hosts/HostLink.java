package io.starling.cluster.queries.hosts;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.region.Session;
import io.starling.cluster.region.Strain;
import io.starling.cluster.wire.EntryBatch;
import io.starling.cluster.wire.Install;
import io.starling.cluster.wire.Orders;
import io.starling.cluster.wire.PartialFrame;
import io.starling.cluster.wire.RegionMessage;
import java.util.ArrayList;
import java.util.List;

/** The gateway's end of its sessions with one region host: the orders to send, and what the host has said of itself. */
public final class HostLink {
    private static final int MESSAGE_BYTES = 1 << 20;

    /** A host keeps its frames until they are confirmed. */
    private static final long UNCONFIRMED_BYTES = 1 << 20;

    /** Longer than cuts are apart. A host that is silent for longer is asked to answer at once. */
    private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(60);

    private static final long ASK_AGAIN_NANOS = MILLISECONDS.toNanos(40);
    private static final long LOST_ORDERS_NANOS = MILLISECONDS.toNanos(120);
    private static final long DROPS_WAIT_NANOS = MILLISECONDS.toNanos(100);
    private static final long INTEREST_NANOS = MILLISECONDS.toNanos(250);
    private static final long KEEP_ALIVE_NANOS = MILLISECONDS.toNanos(1000);

    /** Well before the host takes the silence of an unused session for its end. */
    private static final long FORGET_NANOS = MILLISECONDS.toNanos(2000);

    /** The host's measure of its spare time lags by about this much, and other gateways draw on it too. */
    private static final long PROMISE_NANOS = MILLISECONDS.toNanos(400);

    private static final int PROMISED_PARTS_OF_SPARE = 4;

    /** In the order in which hosts are preferred. */
    enum Health {
        WELL,
        /** It is well now, but gets only parts that have nowhere better to go. */
        ON_PROBATION,
        SLOW,
        /** So far behind that its queries are about to be stale. */
        STUCK,
        UNREACHABLE;

        boolean isFailing() {
            return compareTo(SLOW) >= 0;
        }
    }

    /** It outlasts a session, since what was said of earlier snapshots stays true. */
    public final Reported reported = new Reported();

    final Address address;
    final long incarnation;
    final List<Route> routes = new ArrayList<>();
    final Failover.Conduct conduct = new Failover.Conduct();
    Health health = Health.WELL;

    private final Env env;
    private final Timeline timeline;
    private final List<EntryBatch> batches = new ArrayList<>();
    private Session session;
    private Orders.Builder orders = Orders.newBuilder();
    private int ordersBytes;
    private int parts;
    private long unconfirmedBytes;
    private long sentNanos;
    private long heardNanos;
    private long interestNanos;
    private long wantedNanos;

    /** Since when the gateway has expected frames without a break, if it does. */
    private long expectedNanos;

    private boolean expected;
    private float hostLoad;
    private double promised;
    private long promisedNanos;

    /** @param firstSession above any session that this gateway has had with the host */
    HostLink(Env env, Timeline timeline, Address address, long incarnation, long firstSession) {
        this.env = env;
        this.timeline = timeline;
        this.address = address;
        this.incarnation = incarnation;
        session = new Session(env, address, env.incarnation(), firstSession);
        sentNanos = env.nanos() - FORGET_NANOS;
        heardNanos = sentNanos;
        interestNanos = sentNanos;
        wantedNanos = sentNanos;
        promisedNanos = sentNanos;
    }

    /** If it is {@code replacing}, the part has another install here, which this one takes the place of. */
    public void install(Install install, boolean replacing) {
        parts += replacing ? 0 : 1;
        orders.addInstalls(install);
        onOrder(install.getSerializedSize());
    }

    public void drop(long part) {
        parts--;
        orders.addDrops(part);
        onOrder(Long.BYTES);
    }

    /** The host has ended a part by itself. */
    public void onPartEnded() {
        parts--;
    }

    public void pull(long part) {
        orders.addPulls(part);
        onOrder(Long.BYTES);
    }

    /** Makes the host report its snapshots for a while, because parts may come to it. */
    public void ask() {
        wantedNanos = env.nanos();
        interestNanos = wantedNanos;
    }

    /** The same, only to compare another host with it. */
    void compare() {
        interestNanos = env.nanos();
    }

    boolean isWanted(long nowNanos) {
        return hasParts() || nowNanos - wantedNanos < INTEREST_NANOS;
    }

    public boolean isAnswering(long nowNanos) {
        return nowNanos - heardNanos < 2 * OVERDUE_NANOS && session.unheardNanos(nowNanos) < LOST_ORDERS_NANOS;
    }

    /** How far behind it is known to be at worst. */
    public long lagNanos(long nowNanos) {
        return timeline.lagNanos(reported.newest(), nowNanos);
    }

    /** How far behind it is, counting only the time in which it should have spoken. */
    long overdueNanos(long nowNanos) {
        return expected ? Math.min(lagNanos(nowNanos), nowNanos - expectedNanos) : 0;
    }

    long silentNanos(long nowNanos) {
        return expected ? Math.min(nowNanos - heardNanos, nowNanos - expectedNanos) : 0;
    }

    long unansweredNanos(long nowNanos) {
        return session.unheardNanos(nowNanos);
    }

    /** Whether the host has time for a part that takes this share of a thread. If so, it is counted as taken. */
    public boolean takeTime(double load, long nowNanos) {
        if (nowNanos - promisedNanos > PROMISE_NANOS) {
            promisedNanos = nowNanos;
            promised = 0;
        }
        ask();
        double spare = Strain.spareAt(hostLoad);
        boolean room = isAnswering(nowNanos) && load < spare && promised < spare / PROMISED_PARTS_OF_SPARE;
        promised += room ? load : 0;
        return room;
    }

    boolean hasInstallsToSend() {
        return orders.getInstallsCount() + orders.getPullsCount() > 0;
    }

    boolean isStuck(long nowNanos) {
        return session.isStuck(nowNanos);
    }

    boolean isSaturated() {
        return Strain.isSaturatedAt(hostLoad);
    }

    boolean hasParts() {
        return parts > 0;
    }

    /** Sends the orders, if there are any or the host must hear from the gateway for another reason. */
    void sendIfDue(long nowNanos) {
        boolean asked = nowNanos - interestNanos < INTEREST_NANOS;
        expectedNanos = expected ? expectedNanos : nowNanos;
        expected = hasParts() || asked;
        long sinceSentNanos = nowNanos - sentNanos;
        long unansweredNanos = unansweredNanos(nowNanos);
        boolean overdue = hasParts() ? silentNanos(nowNanos) > OVERDUE_NANOS : nowNanos - heardNanos > OVERDUE_NANOS;
        boolean inquiring = (expected && (overdue || !hasParts())) || unansweredNanos > LOST_ORDERS_NANOS;
        // A host that does not answer is asked ever less often.
        boolean mayInquire = unansweredNanos < 0 || sinceSentNanos >= Math.max(ASK_AGAIN_NANOS, unansweredNanos / 4);
        if (hasInstallsToSend()
                || (ordersBytes > 0 && sinceSentNanos >= DROPS_WAIT_NANOS)
                || (inquiring && mayInquire)
                || session.hasMissed()
                || unconfirmedBytes >= UNCONFIRMED_BYTES
                || (hasParts() && sinceSentNanos >= KEEP_ALIVE_NANOS)) {
            orders.setOverdue(expected && overdue);
            send();
        } else if (!hasParts() && unansweredNanos < 0 && !session.isUnused() && sinceSentNanos >= FORGET_NANOS) {
            startSession();
        }
    }

    boolean owns(RegionMessage message) {
        return session.owns(message);
    }

    /** Returns whether the message is the next part of a frame. */
    boolean receive(RegionMessage message) {
        heardNanos = env.nanos();
        if (!session.receive(message)) {
            return false;
        }
        PartialFrame frame = message.getFrame();
        hostLoad = frame.getContinued() ? hostLoad : frame.getLoad();
        for (EntryBatch batch : frame.getBatchesList()) {
            batches.add(batch);
            unconfirmedBytes += batch.getEntries().size();
        }
        return true;
    }

    /** The entries of the frame that has just ended. */
    List<EntryBatch> takeBatches() {
        List<EntryBatch> whole = List.copyOf(batches);
        batches.clear();
        return whole;
    }

    /** Every part of the present session has ended. The host drops them all when it hears of the next. */
    void startSession() {
        session = new Session(env, address, env.incarnation(), session.id() + 1);
        orders = Orders.newBuilder();
        ordersBytes = 0;
        unconfirmedBytes = 0;
        batches.clear();
    }

    private void onOrder(int bytes) {
        ordersBytes += bytes;
        if (ordersBytes >= MESSAGE_BYTES) {
            send();
        }
    }

    /** No result of a query has a later snapshot than the newest, so its new parts cannot take it back in time. */
    private void send() {
        orders.setHostIncarnation(incarnation).setNotBefore(timeline.newest());
        session.send(RegionMessage.newBuilder().setOrders(orders));
        orders = Orders.newBuilder();
        ordersBytes = 0;
        unconfirmedBytes = 0;
        sentNanos = env.nanos();
    }

    @Override
    public String toString() {
        return "host " + (address.slot() - Address.FIRST_HOST) + " of " + address.node();
    }
}

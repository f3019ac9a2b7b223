package io.starling.cluster.follows;

import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.FollowOrders;
import io.starling.cluster.wire.FollowedId;
import io.starling.cluster.wire.LedgerMessage;
import java.util.LinkedHashMap;
import java.util.Map;

/** The gateway's end of a session with one ledger node. */
final class FollowSession {
    private static final int MOST_IDS_IN_ORDERS = 8_000;

    /** Well within what the node sends ahead. */
    private static final long UNCONFIRMED_BYTES = 512 << 10;

    final long id;
    final String node;
    final long openedNanos;
    final Map<Integer, Followed> objects = new LinkedHashMap<>();
    long reports;
    long heardNanos;
    long through;
    int unanswered;

    /** What its sightings take that wait to be published. */
    long unpublishedBytes;

    private final Env env;
    private final FollowOrders.Builder orders = FollowOrders.newBuilder();
    private long sent;
    private long heardBytes;
    private long confirmedBytes;

    FollowSession(Env env, String node, long from) {
        this.env = env;
        this.node = node;
        id = env.random().nextLong();
        openedNanos = env.nanos();
        heardNanos = openedNanos;
        through = from;
        orders.setFrom(from);
    }

    void add(Followed object) {
        object.session = this;
        object.answered = false;
        unanswered++;
        objects.put(object.key, object);
        orders.addFollow(FollowedId.newBuilder().setKey(object.key).setId(object.storedId));
        sendIfAtLeast(MOST_IDS_IN_ORDERS);
    }

    void remove(Followed object) {
        onAnswer(object.key);
        objects.remove(object.key);
        orders.addDrop(object.key);
        sendIfAtLeast(MOST_IDS_IN_ORDERS);
    }

    void onAnswer(int key) {
        Followed object = unanswered == 0 ? null : objects.get(key);
        if (object != null && !object.answered) {
            object.answered = true;
            unanswered--;
        }
    }

    void onHeard(int bytes) {
        heardBytes += bytes;
        if (heardBytes - confirmedBytes >= UNCONFIRMED_BYTES) {
            sendIfAtLeast(0);
        }
    }

    /** Even empty orders keep the session, and show the node whether earlier ones were lost. */
    void sendIfAtLeast(int ids) {
        if (orders.getFollowCount() + orders.getDropCount() >= ids) {
            confirmedBytes = heardBytes;
            orders.setHeardBytes(heardBytes);
            Mail.toLedger(
                    env,
                    node,
                    LedgerMessage.newBuilder()
                            .setFollowOrders(orders.setSession(id).setNumber(++sent)));
            orders.clear();
        }
    }

    void end() {
        orders.clear().setEnd(true);
        sendIfAtLeast(0);
    }
}

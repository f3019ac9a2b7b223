package io.starling.cluster.queries.follows;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.Mail;
import io.starling.cluster.wire.FollowOrders;
import io.starling.cluster.wire.FollowedId;
import io.starling.cluster.wire.LedgerMessage;
import java.util.LinkedHashMap;
import java.util.Map;

/** The gateway's end of a session with one ledger node. */
final class FollowSession {
    private static final int MOST_IDS_IN_ORDERS = 8_000;

    final long id;
    final String node;
    final long openedNanos;
    final Map<Integer, Followed> objects = new LinkedHashMap<>();
    long reports;
    long through;

    private final Env env;
    private final FollowOrders.Builder orders = FollowOrders.newBuilder();
    private long sent;

    FollowSession(Env env, String node, long from) {
        this.env = env;
        this.node = node;
        id = env.random().nextLong();
        openedNanos = env.nanos();
        through = from;
        orders.setFrom(from);
    }

    void add(Followed object) {
        object.session = this;
        objects.put(object.key, object);
        orders.addFollow(FollowedId.newBuilder().setKey(object.key).setId(ByteString.copyFromUtf8(object.id)));
        sendIfAtLeast(MOST_IDS_IN_ORDERS);
    }

    void remove(Followed object) {
        objects.remove(object.key);
        orders.addDrop(object.key);
        sendIfAtLeast(MOST_IDS_IN_ORDERS);
    }

    /** Even empty orders keep the session, and show the node whether earlier ones were lost. */
    void sendIfAtLeast(int ids) {
        if (orders.getFollowCount() + orders.getDropCount() >= ids) {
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

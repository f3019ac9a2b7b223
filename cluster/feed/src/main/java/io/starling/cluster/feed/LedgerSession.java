package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.api.Bytes;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedContents;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedGrant;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedOrder;
import io.starling.cluster.wire.FeedSubscribe;
import org.jspecify.annotations.Nullable;

/** A host's end of its session with one ledger node. */
final class LedgerSession {
    static final long NO_CONTENTS = Long.MAX_VALUE;

    private static final long KEEP_NANOS = MILLISECONDS.toNanos(500);
    /** While the node sends all that it should, it need only hear that the host is still there. */
    private static final long KEEP_WHILE_SERVED_NANOS = 3 * KEEP_NANOS;

    private static final int GRANTS_PER_WINDOW = 4;

    /** Without any it has ended, but what is still on its way counts. */
    long shards;

    /** The earliest snapshot that the contents of its open order may have. */
    long contentsFrom = NO_CONTENTS;

    private final Env env;
    private final Address node;
    private final long number;
    private final int windowBytes;
    private long amendment;
    private long order;
    private long received;

    /** The changes of messages that are continued. They count only once they are whole. */
    private @Nullable Buffer fragments;

    private long bytes;
    private long grantedBytes;
    private long grantedNanos;
    /** When changes last came that show the node to have the newest amendment. */
    private long servedNanos;

    /** Opens the session, which ends any before it. */
    LedgerSession(Env env, String node, long shards, FeedSubscribe.Builder wanted, int windowBytes) {
        this.env = env;
        this.node = new Address(node, Address.LEDGER);
        this.shards = shards;
        this.windowBytes = windowBytes;
        number = wanted.getNumber();
        amendment = number;
        grantedBytes = windowBytes;
        grantedNanos = env.nanos();
        servedNanos = grantedNanos;
        send(FeedMessage.newBuilder().setSubscribe(wanted.setGrantedBytes(grantedBytes)));
    }

    boolean owns(FeedMessage message) {
        return message.getSession() == number;
    }

    /** Returns false if a message has been lost. */
    boolean receive(FeedMessage message) {
        bytes += message.getData().getChanges().size();
        servedNanos = message.getData().getAmendment() == amendment ? env.nanos() : servedNanos;
        return message.hasData() ? message.getData().getNumber() == ++received : message.getLastNumber() == received;
    }

    /** Returns the changes that this message completes, or null if they go on. */
    @Nullable
    Bytes changesOf(FeedData data) {
        if (fragments == null && !data.getContinued()) {
            return Bytes.of(data.getChanges());
        }
        Buffer all = fragments == null ? new Buffer() : fragments;
        all.add(data.getChanges());
        fragments = data.getContinued() ? all : null;
        return data.getContinued() ? null : new Bytes(all.bytes, 0, all.size);
    }

    void amend(long next, FeedSubscribe.Builder wanted) {
        shards = next;
        amendment = wanted.getNumber();
        contentsFrom = NO_CONTENTS;
        send(FeedMessage.newBuilder().setAmendment(wanted));
    }

    void order(FeedOrder.Builder wanted, long fromSnapshot) {
        contentsFrom = fromSnapshot;
        send(FeedMessage.newBuilder().setOrder(wanted.setNumber(++order)));
    }

    void onContents(FeedContents contents) {
        if (contents.getOrder() == order && contentsFrom != NO_CONTENTS) {
            contentsFrom = contents.getMoreFrom() == 0 ? NO_CONTENTS : contents.getMoreFrom();
        }
    }

    /** Grants the node another window if the host has room for one, and reminds it of the session in any case. */
    void grant(boolean hasRoom, long nowNanos) {
        long more = hasRoom ? bytes + windowBytes - grantedBytes : 0;
        boolean served = nowNanos - servedNanos < KEEP_NANOS / 2 && contentsFrom == NO_CONTENTS;
        if (more >= windowBytes / GRANTS_PER_WINDOW
                || nowNanos - grantedNanos > (served ? KEEP_WHILE_SERVED_NANOS : KEEP_NANOS)) {
            grantedBytes += more;
            grantedNanos = nowNanos;
            send(FeedMessage.newBuilder()
                    .setGrant(FeedGrant.newBuilder()
                            .setBytes(grantedBytes)
                            .setAmendment(amendment)
                            .setOrder(contentsFrom == NO_CONTENTS ? 0 : order)));
        }
    }

    /** Whether it is the host that keeps the node from sending. */
    boolean isHeldBack() {
        return bytes >= grantedBytes;
    }

    private void send(FeedMessage.Builder message) {
        message.setIncarnation(env.incarnation()).setSession(number);
        env.send(node, Envelope.newBuilder().setFeed(message).build(), Traffic.URGENT);
    }
}

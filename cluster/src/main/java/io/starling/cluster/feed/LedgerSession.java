package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.api.Bytes;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedAmendment;
import io.starling.cluster.wire.FeedCount;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedSubscribe;
import org.jspecify.annotations.Nullable;

/** A host's end of its session with one ledger node. */
final class LedgerSession {
    private static final long KEEP_NANOS = MILLISECONDS.toNanos(500);

    final String node;
    long shards;

    private final Env env;
    private final long number;
    private final int contentsWindowBytes;
    private long everShards;
    private long takenShards;
    private long amendment;
    private long received;
    private boolean answered;

    /** The changes of messages that are continued. They count only once they are whole. */
    private @Nullable Buffer fragments;

    private long bytes;
    private long contentsBytes;
    private long appliedContentsBytes;
    private FeedCount confirmed = FeedCount.getDefaultInstance();
    private long confirmedNanos;

    /** Opens the session, which ends any before it. */
    LedgerSession(Env env, String node, long number, long shards, FeedSubscribe.Builder wanted) {
        this.env = env;
        this.node = node;
        this.number = number;
        this.shards = shards;
        contentsWindowBytes = wanted.getContentsWindowBytes();
        everShards = shards;
        takenShards = shards;
        confirmedNanos = env.nanos();
        send(FeedMessage.newBuilder().setSubscribe(wanted));
    }

    boolean owns(FeedMessage message) {
        return message.getIncarnation() == env.incarnation() && message.getSession() == number;
    }

    /** Returns false if a message has been lost. */
    boolean receive(FeedMessage message) {
        answered = true;
        if (!message.hasData()) {
            return message.getLastNumber() == received;
        }
        FeedData data = message.getData();
        if (data.getNumber() != ++received) {
            return false;
        }
        takenShards = data.getAmendment() == amendment ? shards : takenShards;
        long contents = Outbox.contentsBytesOf(data);
        contentsBytes += contents;
        bytes += data.getChanges().size() + contents;
        return true;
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

    /** All its shards until the node has said anything in this session, and then none. */
    long unansweredShards() {
        return answered ? 0 : shards;
    }

    /** The shards of amendments that the node had not taken when it sent its last data. */
    long pendingShards() {
        return shards & ~takenShards;
    }

    /** No shard can be taken out of a session, since its rows may be on their way among the others. */
    boolean canGrowTo(long wanted) {
        return (wanted & everShards) == shards;
    }

    void amend(long grown, FeedSubscribe.Builder wanted) {
        shards = grown;
        everShards |= grown;
        send(FeedMessage.newBuilder()
                .setAmendment(FeedAmendment.newBuilder().setNumber(++amendment).setWanted(wanted)));
    }

    /** Tells the node how much the host has taken, when it needs to know or should be reminded of the session. */
    void confirm(boolean contentsApplied, long nowNanos) {
        appliedContentsBytes = contentsApplied ? contentsBytes : appliedContentsBytes;
        if (bytes - confirmed.getBytes() >= Outbox.CONFIRMED_BYTES
                || appliedContentsBytes - confirmed.getContentsBytes() >= contentsWindowBytes / 2
                || nowNanos - confirmedNanos > KEEP_NANOS) {
            confirmed = FeedCount.newBuilder()
                    .setBytes(bytes)
                    .setContentsBytes(appliedContentsBytes)
                    .setAmendment(amendment)
                    .build();
            confirmedNanos = nowNanos;
            send(FeedMessage.newBuilder().setKeep(confirmed));
        }
    }

    private void send(FeedMessage.Builder message) {
        message.setIncarnation(env.incarnation()).setSession(number);
        env.send(
                new Address(node, Address.LEDGER),
                Envelope.newBuilder().setFeed(message).build());
    }
}

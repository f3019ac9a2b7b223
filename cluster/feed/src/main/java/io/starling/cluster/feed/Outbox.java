package io.starling.cluster.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedMessage;
import java.util.ArrayDeque;

/** Sends one session's messages. Its changes go in messages of bounded size, and no faster than the link and the host take them. */
final class Outbox {
    private static final int CHANGES_BYTES = 1 << 20;

    /** Catching up fills the link, and a host that waited long for one message would take its source for silent. */
    private static final int MERGED_CHANGES_BYTES = 128 << 10;

    /** Results are stale by the time that such changes arrive, so further ones had better be merged. */
    static final long LONGEST_QUEUE_NANOS = MILLISECONDS.toNanos(500);

    private final Env env;
    private final Address host;
    private final long incarnation;
    private final long session;
    private final ArrayDeque<FeedData.Builder> waiting = new ArrayDeque<>();
    private long messages;
    private long messagesAtGrant;
    private long changesBytes;
    private long grantedBytes;

    /** A time when something waited for the link that still does, and what has been sent since. */
    private long queuedNanos;

    private long bytesSinceQueued;
    private boolean linkIsShort;

    Outbox(Env env, Address host, long incarnation, long session) {
        this.env = env;
        this.host = host;
        this.incarnation = incarnation;
        this.session = session;
        queuedNanos = env.nanos();
    }

    /** Nothing should be gathered for a full one. It gets what it has missed from the history later. Any thread may ask. */
    boolean isFull() {
        return linkIsShort || changesBytes >= grantedBytes;
    }

    /** Whether more would leave at once. */
    boolean hasRoom(Traffic traffic) {
        return env.hasRoom(host, traffic) && !isFull();
    }

    /** Comes before each round's changes, and when the link has room again. */
    void reviewLink() {
        boolean room = env.hasRoom(host, Traffic.LIVE);
        if (room || env.backlog(host, Traffic.LIVE) <= bytesSinceQueued) {
            queuedNanos = env.nanos();
            bytesSinceQueued = 0;
        }
        linkIsShort = !room && (linkIsShort || env.nanos() - queuedNanos > LONGEST_QUEUE_NANOS);
    }

    void grant(long bytes) {
        grantedBytes = Math.max(grantedBytes, bytes);
        sendWaiting();
    }

    /** Lets a host that hears nothing find out whether something was lost. */
    void answerGrant() {
        if (messages == messagesAtGrant) {
            post(FeedMessage.newBuilder().setLastNumber(messages), Traffic.LIVE);
        }
        messagesAtGrant = messages;
    }

    /** The array may be reused afterwards. */
    void send(byte[] changes, int length, FeedData.Builder rest) {
        int most = rest.getSkipTo() == 0 ? CHANGES_BYTES : MERGED_CHANGES_BYTES;
        if (length <= most && waiting.isEmpty()) {
            post(rest.setChanges(UnsafeByteOperations.unsafeWrap(changes, 0, length)));
            return;
        }
        int at = 0;
        for (; length - at > most; at += most) {
            ByteString fragment = ByteString.copyFrom(changes, at, most);
            waiting.add(FeedData.newBuilder().setChanges(fragment).setContinued(true));
        }
        waiting.add(rest.setChanges(ByteString.copyFrom(changes, at, length - at)));
        sendWaiting();
    }

    void post(FeedMessage.Builder message, Traffic traffic) {
        message.setIncarnation(incarnation).setSession(session);
        Envelope envelope = Envelope.newBuilder().setFeed(message).build();
        bytesSinceQueued += traffic == Traffic.LIVE ? envelope.getSerializedSize() : 0;
        env.send(host, envelope, traffic);
    }

    private void sendWaiting() {
        while (!waiting.isEmpty() && changesBytes < grantedBytes) {
            post(waiting.removeFirst());
        }
    }

    private void post(FeedData.Builder data) {
        changesBytes += data.getChanges().size();
        post(FeedMessage.newBuilder().setData(data.setNumber(++messages)), Traffic.LIVE);
    }
}

package io.starling.cluster.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.FeedCount;
import io.starling.cluster.wire.FeedData;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedRows;
import java.util.ArrayDeque;

/** Sends one session's data in messages of bounded size, and no faster than the host takes them. */
final class Outbox {
    /** A host confirms at least this often. */
    static final int CONFIRMED_BYTES = 2 << 20;

    private static final int CHANGES_BYTES = 1 << 20;
    private static final int WINDOW_BYTES = 6 * CONFIRMED_BYTES;

    /** Contents must not bury the changes that the host's other regions wait for. */
    static final int MOST_CONTENTS_WINDOW_BYTES = 2 * CONFIRMED_BYTES;

    private final Env env;
    private final Address host;
    private final long incarnation;
    private final long session;
    private final int contentsWindowBytes;
    private final ArrayDeque<FeedData.Builder> waiting = new ArrayDeque<>();
    private FeedCount confirmed = FeedCount.getDefaultInstance();
    private long messages;
    private long messagesAtConfirmation;
    private long bytes;
    private long contentsBytes;

    Outbox(Env env, Address host, long incarnation, long session, int contentsWindowBytes) {
        this.env = env;
        this.host = host;
        this.incarnation = incarnation;
        this.session = session;
        this.contentsWindowBytes = contentsWindowBytes;
    }

    static long contentsBytesOf(FeedData data) {
        long sum = 0;
        for (int i = 0; i < data.getContentsCount(); i++) {
            sum += data.getContents(i).getRows().size();
        }
        return sum;
    }

    /** Nothing should be gathered for a full one. It gets what it has missed from the history later. */
    boolean isFull() {
        return bytes - confirmed.getBytes() >= WINDOW_BYTES;
    }

    boolean hasRoomForContents() {
        return !isFull() && contentsBytes - confirmed.getContentsBytes() < contentsWindowBytes;
    }

    void onGathered(FeedRows contents) {
        contentsBytes += contents.getRows().size();
    }

    void onConfirmed(FeedCount count) {
        confirmed = count;
        sendWaiting();
        if (messages == messagesAtConfirmation) {
            post(FeedMessage.newBuilder().setLastNumber(messages));
        }
        messagesAtConfirmation = messages;
    }

    /** The array may be reused afterwards. */
    void send(byte[] changes, int from, int to, FeedData.Builder rest) {
        if (to - from <= CHANGES_BYTES && waiting.isEmpty()) {
            post(rest.setChanges(UnsafeByteOperations.unsafeWrap(changes, from, to - from)));
            return;
        }
        int at = from;
        for (; to - at > CHANGES_BYTES; at += CHANGES_BYTES) {
            ByteString fragment = ByteString.copyFrom(changes, at, CHANGES_BYTES);
            waiting.add(FeedData.newBuilder().setChanges(fragment).setContinued(true));
        }
        waiting.add(rest.setChanges(ByteString.copyFrom(changes, at, to - at)));
        sendWaiting();
    }

    private void sendWaiting() {
        while (!waiting.isEmpty() && !isFull()) {
            post(waiting.removeFirst());
        }
    }

    private void post(FeedData.Builder next) {
        FeedData data = next.setNumber(++messages).build();
        bytes += data.getChanges().size() + contentsBytesOf(data);
        post(FeedMessage.newBuilder().setData(data));
    }

    private void post(FeedMessage.Builder message) {
        message.setIncarnation(incarnation).setSession(session);
        env.send(host, Envelope.newBuilder().setFeed(message).build());
    }
}

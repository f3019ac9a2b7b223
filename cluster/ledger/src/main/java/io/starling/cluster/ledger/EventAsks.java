package io.starling.cluster.ledger;

import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Sidework;
import io.starling.cluster.ledger.events.EventServer;
import io.starling.cluster.wire.EventsAsk;
import io.starling.cluster.wire.FenceMessage;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.model.SpacePrefix;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToLongFunction;

/** Answers readers' asks for events as {@link Sidework}. A reader's new ask takes the place of one that still waits. */
final class EventAsks {
    private static final int NANOS_PER_SHARD = 500;
    private static final int NANOS_PER_BYTE = 1;

    /** The upper half of a token names the reader. */
    private record Reader(Address gateway, int number) {}

    private final Env env;
    private final EventServer server;
    private final IntToLongFunction expiredThrough;
    private final Sidework sidework;
    private final Map<Reader, Answer> waiting = new HashMap<>();

    EventAsks(Env env, EventServer server, IntToLongFunction expiredThrough, Sidework sidework) {
        this.env = env;
        this.server = server;
        this.expiredThrough = expiredThrough;
        this.sidework = sidework;
    }

    void onAsk(Address from, EventsAsk ask) {
        var reader = new Reader(from, (int) (ask.getToken() >>> Integer.SIZE));
        Answer answer = waiting.get(reader);
        if (answer == null) {
            answer = new Answer(reader, ask);
            waiting.put(reader, answer);
            sidework.add(SpacePrefix.spaceOf(ask.getChannel()), answer);
        }
        answer.ask = ask;
    }

    private final class Answer implements Sidework.Job {
        private final Reader reader;
        private EventsAsk ask;
        private boolean begun;
        private int sentBytes;

        Answer(Reader reader, EventsAsk ask) {
            this.reader = reader;
            this.ask = ask;
        }

        @Override
        public boolean isOver() {
            return begun;
        }

        /** What has to be read from a file is sent later, and the store bounds those reads. */
        @Override
        public long work(long mostNanos) {
            begun = true;
            waiting.remove(reader);
            server.read(ask, expiredThrough, result -> {
                sentBytes = result.getSerializedSize();
                Mail.send(
                        env,
                        reader.gateway,
                        LedgerMessage.newBuilder()
                                .setFences(FenceMessage.newBuilder().setEventsResult(result)));
            });
            return (long) NANOS_PER_SHARD * ask.getShardsCount() + (long) NANOS_PER_BYTE * sentBytes;
        }
    }
}

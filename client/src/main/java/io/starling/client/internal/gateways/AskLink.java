package io.starling.client.internal.gateways;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Answered;
import io.starling.api.v1.Query;
import io.starling.api.v1.Question;
import io.starling.api.v1.Questions;
import io.starling.api.v1.StarlingGrpc;
import io.starling.client.internal.transport.Link;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.transport.Slices;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Carries small one-shot queries to one gateway, which costs both sides far less than a call for each. */
public final class AskLink extends Link {
    /** The gateway's limit. A larger answer would hold up the others. */
    private static final int MOST_NEAREST = 100;

    private static final int MOST_QUERY_BYTES = 4096;
    private static final int MOST_PER_MESSAGE = 256;
    private static final int MOST_UNANSWERED = 50_000;

    private final Map<Long, ClientCall.Listener<Answer>> unanswered = new HashMap<>();
    private final Questions.Builder unsent = Questions.newBuilder();
    private long lastNumber;
    private long owedSinceNanos;

    AskLink(Loop loop, String gateway) {
        super(loop, gateway, StarlingGrpc.getAskMethod());
    }

    public static boolean takes(Query query) {
        return query.hasNearest()
                && Integer.compareUnsigned(query.getNearest().getK(), MOST_NEAREST) <= 0
                && query.getSerializedSize() <= MOST_QUERY_BYTES;
    }

    /** The listener hears what that of a call would, and never before this returns. */
    void ask(Query query, ClientCall.Listener<Answer> listener) {
        if (unanswered.size() >= MOST_UNANSWERED) {
            Status full = Status.UNAVAILABLE.withDescription(MOST_UNANSWERED + " queries wait for its answer");
            loop.execute(() -> listener.onClose(full, new Metadata()));
            return;
        }
        if (unanswered.isEmpty()) {
            owedSinceNanos = loop.now();
        }
        unanswered.put(++lastNumber, listener);
        unsent.addQuestions(Question.newBuilder().setNumber(lastNumber).setQuery(query));
        if (unsent.getQuestionsCount() == 1) {
            loop.execute(this::flush);
        } else if (unsent.getQuestionsCount() == MOST_PER_MESSAGE) {
            flush();
        }
    }

    void tick() {
        if (keepsToCluster()
                && !unanswered.isEmpty()
                && loop.awakeNanosSince(Math.max(heardNanos(), owedSinceNanos)) >= PATIENCE_NANOS) {
            end(Status.UNAVAILABLE.withDescription("It has stopped answering"));
        }
    }

    @Override
    protected void onMessage(byte[] message, int length) throws IOException {
        Answered answered = Answered.parser().parseFrom(message, 0, length);
        ClientCall.Listener<Answer> listener = unanswered.remove(answered.getNumber());
        if (listener == null) {
            throw new IOException("an answer to question " + answered.getNumber() + ", which is not open");
        }
        Status status = Status.fromCodeValue(answered.getCode());
        if (status.isOk()) {
            listener.onMessage(answered.getAnswer());
        }
        listener.onClose(status.withDescription(answered.getError()), new Metadata());
    }

    @Override
    protected void onReady() {}

    @Override
    protected void onEnd(Status status) {
        var listeners = List.copyOf(unanswered.values());
        unanswered.clear();
        listeners.forEach(listener -> listener.onClose(status, new Metadata()));
    }

    private void flush() {
        if (unsent.getQuestionsCount() > 0) {
            send(Slices.of(unsent.build().toByteArray()));
            unsent.clear();
        }
    }
}

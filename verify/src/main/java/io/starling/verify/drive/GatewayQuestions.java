package io.starling.verify.drive;

import io.grpc.Status;
import io.grpc.stub.ClientCallStreamObserver;
import io.starling.api.v1.Answered;
import io.starling.api.v1.Query;
import io.starling.api.v1.Question;
import io.starling.api.v1.Questions;
import io.starling.verify.history.Event;
import io.starling.verify.history.Event.Kind;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An {@code Ask} stream of one-shot queries to one gateway. */
final class GatewayQuestions {
    private record Open(Query query, long sent) {}

    private final Gateway gateway;
    private final Loop loop;
    private final TreeMap<Long, Open> open = new TreeMap<>();
    private @Nullable ClientCallStreamObserver<Questions> stream;
    private long numbers;
    private int generation;

    GatewayQuestions(Gateway gateway) {
        this.gateway = gateway;
        this.loop = gateway.loop;
    }

    /** Sends them in one message, so that an answer under another's number shows as wrong. */
    void ask(Query... queries) {
        if (!open.isEmpty()
                && loop.nowMicros() - open.firstEntry().getValue().sent > Gateway.PATIENCE_SECONDS * 1_000_000) {
            giveUp(Status.DEADLINE_EXCEEDED);
        }
        var questions = Questions.newBuilder();
        for (Query query : queries) {
            open.put(++numbers, new Open(query, loop.nowMicros()));
            questions.addQuestions(Question.newBuilder().setNumber(numbers).setQuery(query));
        }
        stream().onNext(questions.build());
    }

    private ClientCallStreamObserver<Questions> stream() {
        if (stream == null) {
            int mine = generation;
            stream = (ClientCallStreamObserver<Questions>) gateway.stub.ask(
                    new Replies<Answered>(this::onAnswered, status -> {
                        if (mine == generation) {
                            giveUp(status);
                        }
                    }));
        }
        return stream;
    }

    private void onAnswered(Answered answered) {
        Open asked = open.remove(answered.getNumber());
        if (asked == null) {
            return;
        }
        if (answered.getCode() == 0) {
            loop.record(Event.of(
                    Kind.QUERY, gateway.address, asked.sent, loop.nowMicros(), asked.query, answered.getAnswer()));
        } else {
            fail(asked, Status.fromCodeValue(answered.getCode()));
        }
    }

    private void giveUp(Status status) {
        generation++;
        if (stream != null) {
            stream.cancel("Given up", null);
            stream = null;
        }
        open.values().forEach(asked -> fail(asked, status));
        open.clear();
    }

    private void fail(Open asked, Status status) {
        loop.record(Event.noted(
                Kind.QUERY,
                gateway.address,
                asked.sent,
                loop.nowMicros(),
                status.getCode().name()));
    }
}

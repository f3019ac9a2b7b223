package io.starling.server.api.grpc;

import io.grpc.Status;
import io.starling.api.v1.Query;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.QueryPort;
import io.starling.model.QueryRules;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A one-shot query, whose answer goes out in parts that fit any client's default message size. */
final class QueryCall extends SingleCall<Query> {

    private final QueryPort queries;
    private final AtomicReference<@Nullable Answers> paused = new AtomicReference<>();

    QueryCall(Start start, QueryPort queries) {
        super(start);
        this.queries = queries;
    }

    @Override
    void answer(Query query) {
        QueryRules.check(query);
        Executor assembler = QueryRules.isSmall(query) ? Runnable::run : workers;
        queries.query(query, reply(answer -> {
            if (memory.addAnswer(answer.heldBytes())) {
                assembler.execute(() -> sendSome(answer));
            } else {
                fail(Status.RESOURCE_EXHAUSTED, memory.refusal());
            }
        }));
    }

    @Override
    void drained() {
        Answers parts = waitingBytes() == 0 ? paused.getAndSet(null) : null;
        if (parts != null) {
            workers.execute(() -> sendSome(parts));
        }
    }

    /** Assembles parts only as fast as the client takes them. */
    private void sendSome(Answers parts) {
        while (parts.hasNext() && !isClosed()) {
            if (waitingBytes() > 0) {
                paused.set(parts);
                drained();
                return;
            }
            send(parts.next());
        }
        finish();
    }
}

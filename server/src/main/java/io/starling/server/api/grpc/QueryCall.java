package io.starling.server.api.grpc;

import io.grpc.Status;
import io.starling.api.v1.Query;
import io.starling.api.v1.QueryList;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.model.QueryRules;
import io.starling.server.api.guard.QueryBatch;
import io.starling.server.api.guard.Workers;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A one-shot query or a batch, whose answer goes out in parts that fit any client's default message size. */
final class QueryCall<T> extends SingleCall<T> {
    private final BiConsumer<QueryCall<T>, T> asking;
    private final AtomicReference<@Nullable Answers> paused = new AtomicReference<>();

    private QueryCall(Start start, BiConsumer<QueryCall<T>, T> asking) {
        super(start);
        this.asking = asking;
    }

    static QueryCall<Query> ofOne(Start start, QueryPort queries) {
        return new QueryCall<>(
                start,
                (call, query) ->
                        queries.query(checked(query), call.sending(QueryRules.isSmall(query), parts -> parts)));
    }

    static QueryCall<QueryList> ofAll(Start start, QueryPort queries) {
        return new QueryCall<>(start, (call, list) -> {
            QueryRules.checkKnown("the list", list);
            var batch = new QueryBatch(queries);
            list.getQueriesList().forEach(query -> batch.add(() -> checked(query)));
            batch.ask(call.sending(false, answers -> new BatchParts(batch, answers)));
        });
    }

    private static Query checked(Query query) {
        QueryRules.check(query);
        return query;
    }

    @Override
    void answer(T request) {
        asking.accept(this, request);
    }

    private <A> Reply<A> sending(boolean small, Function<A, Answers> parts) {
        Executor assembler = small ? Runnable::run : this::onWorker;
        return reply(value -> {
            Answers answer = parts.apply(value);
            if (memory.addAnswer(answer.heldBytes())) {
                assembler.execute(() -> sendSome(answer));
            } else {
                fail(Status.RESOURCE_EXHAUSTED, memory.refusal());
            }
        });
    }

    @Override
    void drained() {
        Answers parts = waitingBytes() == 0 ? paused.getAndSet(null) : null;
        if (parts != null) {
            onWorker(() -> sendSome(parts));
        }
    }

    @Override
    void dropAnswer() {
        paused.set(null);
    }

    /** Assembles parts only as fast as the client takes them, and in turns with other callers. */
    private void sendSome(Answers parts) {
        for (boolean first = true; parts.hasNext() && !isClosed(); first = false) {
            if (waitingBytes() > 0 || (!first && Workers.shouldGiveWay())) {
                paused.set(parts);
                if (isClosed()) {
                    dropAnswer();
                }
                drained();
                return;
            }
            send(parts.next());
        }
        finish();
    }
}

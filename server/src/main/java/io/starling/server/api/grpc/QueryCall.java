package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import io.grpc.ServerCall;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.cluster.port.QueryPort;
import io.starling.model.QueryRules;
import io.starling.server.api.guard.Budget;
import java.util.Iterator;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A one-shot query, whose answer goes out in parts that fit any client's default message size. */
final class QueryCall extends SingleCall<Query> {
    private static final int PART_BYTES = 256 << 10;

    /** An answer this small takes less time to assemble than to hand to another thread. */
    private static final int SMALL_K = 32;

    private final QueryPort queries;
    private final Executor workers;
    private final AtomicReference<@Nullable Iterator<Answer>> paused = new AtomicReference<>();

    QueryCall(ServerCall<?, ByteString> call, Budget budget, QueryPort queries, Executor workers) {
        super(call, budget);
        this.queries = queries;
        this.workers = workers;
    }

    @Override
    void answer(Query query) {
        QueryRules.check(query);
        Executor assembler = query.hasNearest() && query.getNearest().getK() <= SMALL_K ? Runnable::run : workers;
        queries.query(query, reply(answer -> assembler.execute(() -> sendSome(answer))));
    }

    @Override
    void drained() {
        Iterator<Answer> parts = waitingBytes() == 0 ? paused.getAndSet(null) : null;
        if (parts != null) {
            workers.execute(() -> sendSome(parts));
        }
    }

    /** Assembles parts only as fast as the client takes them. */
    private void sendSome(Iterator<Answer> parts) {
        while (parts.hasNext() && !isClosed()) {
            if (waitingBytes() > 0) {
                paused.set(parts);
                drained();
                return;
            }
            sendCut(parts.next());
        }
        finish();
    }

    private void sendCut(Answer answer) {
        Answer.Builder part =
                Answer.newBuilder().setSnapshot(answer.getSnapshot()).setStale(answer.getStale());
        int bytes = 0;
        for (Member member : answer.getMembersList()) {
            if (bytes >= PART_BYTES) {
                send(part.build());
                part.clearMembers();
                bytes = 0;
            }
            part.addMembers(member);
            bytes += member.getSerializedSize();
        }
        send(part.build());
    }
}

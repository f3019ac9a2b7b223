package io.starling.server.api.grpc;

import com.google.protobuf.ByteString;
import io.grpc.ServerCall;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.cluster.port.QueryPort;
import io.starling.model.QueryRules;
import io.starling.server.api.guard.Budget;
import java.util.concurrent.Executor;

/** A one-shot query, whose answer goes out in parts that fit any client's default message size. */
final class QueryCall extends SingleCall<Query> {
    private static final int PART_BYTES = 256 << 10;

    /** An answer this small takes less time to assemble than to hand to another thread. */
    private static final int SMALL_K = 32;

    private final QueryPort queries;
    private final Executor workers;

    QueryCall(ServerCall<Query, ByteString> call, Budget budget, QueryPort queries, Executor workers) {
        super(call, budget);
        this.queries = queries;
        this.workers = workers;
    }

    @Override
    void answer(Query query) {
        QueryRules.check(query);
        Executor assembler = query.hasNearest() && query.getNearest().getK() <= SMALL_K ? Runnable::run : workers;
        queries.query(query, reply(answer -> assembler.execute(() -> sendParts(answer.get()))));
    }

    private void sendParts(Answer answer) {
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
        finish();
    }
}

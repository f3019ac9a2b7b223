package io.starling.client.internal.gateways;

import io.grpc.Status;
import io.starling.api.v1.AnswerList;
import io.starling.api.v1.Answered;
import io.starling.api.v1.Query;
import io.starling.api.v1.QueryList;
import io.starling.api.v1.StarlingGrpc;
import io.starling.client.internal.transport.Inputs;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks a batch of queries, and puts the parts of their answers together. */
public final class QueryLists {
    private QueryLists() {}

    public static CompletableFuture<List<Answered>> ask(
            Calls calls, List<Query> queries, Calls.Judge<List<Answered>> judge) {
        var request = QueryList.newBuilder().addAllQueries(queries).build();
        return calls.call(StarlingGrpc.getQueryAllMethod(), request, parts -> join(request, parts), judge);
    }

    private static List<Answered> join(QueryList request, List<AnswerList> lists) {
        List<Answered.Builder> answers = new ArrayList<>(request.getQueriesCount());
        for (AnswerList list : lists) {
            for (Answered part : list.getAnswersList()) {
                if (part.getNumber() == answers.size()) {
                    answers.add(part.toBuilder());
                } else {
                    answers.get(answers.size() - 1).getAnswerBuilder().mergeFrom(part.getAnswer());
                }
            }
        }
        for (int i = 0; i < answers.size(); i++) {
            // Its text was changed on the way, so the node cannot have noticed.
            String fault = Inputs.faultOf(request.getQueries(i));
            if (fault != null) {
                answers.get(i)
                        .clearAnswer()
                        .setCode(Status.Code.INVALID_ARGUMENT.value())
                        .setError(fault);
            }
        }
        return answers.stream().map(Answered.Builder::build).toList();
    }
}

package io.starling.server.api.guard;

import io.starling.api.v1.Query;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The queries of one request, of which a bad one fails alone. */
public final class QueryBatch {
    /** What a query and its unread answer take, however short both are. */
    private static final int ANSWER_OVERHEAD_BYTES = 400;

    private final List<Entry> entries = new ArrayList<>();
    private final List<Query> valid = new ArrayList<>();
    private final QueryPort port;

    /** A query with the place of its answer, or else why it has none. */
    public record Entry(Query query, int answer, String error) {
        public boolean isValid() {
            return answer >= 0;
        }
    }

    public QueryBatch(QueryPort port) {
        this.port = port;
    }

    /** Takes what reads and checks the next query. */
    public void add(Supplier<Query> checked) {
        if (entries.size() == Limits.BATCH_QUERIES) {
            throw BadInput.of("a batch may have %d queries at most; send fewer", Limits.BATCH_QUERIES);
        }
        try {
            Query query = checked.get();
            port.check(query);
            entries.add(new Entry(query, valid.size(), ""));
            valid.add(query);
        } catch (BadInput bad) {
            entries.add(new Entry(Query.getDefaultInstance(), -1, bad.getMessage()));
        }
    }

    public List<Entry> entries() {
        return entries;
    }

    public void ask(Reply<List<Answers>> reply) {
        if (valid.isEmpty()) {
            reply.done(List.of());
        } else {
            port.queryAll(valid, reply);
        }
    }

    public static long heldBytes(List<Answers> answers) {
        return (long) ANSWER_OVERHEAD_BYTES * answers.size()
                + answers.stream().mapToLong(Answers::heldBytes).sum();
    }
}

package io.starling.verify.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.starling.api.v1.AnswerList;
import io.starling.api.v1.Answered;
import io.starling.api.v1.Query;
import io.starling.api.v1.QueryList;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One exchange with the cluster. Times are microseconds from the start of the run, on one monotonic clock.
 *
 * @param source a gateway's address, or {@link #CLIENT}
 * @param sent no later than the request left
 * @param reached no earlier than the request got to the gateway
 * @param got no earlier than the reply came
 * @param note why there is no reply, unless the kind says otherwise
 */
public record Event(
        Kind kind,
        String source,
        long sent,
        long reached,
        long got,
        ByteString request,
        ByteString reply,
        String note) {
    /** The source of what went through the Java client, which fails over. */
    public static final String CLIENT = "client";

    /** Follows a gateway's address in the source of its second stream. */
    public static final String WEB_SOCKET = " (WebSocket)";

    /** A file holds the names, so they may be reordered but not changed. */
    public enum Kind {
        /** The note is the wall clock at time 0, in milliseconds since 1970. */
        START,
        /** A WriteRequest and its WriteReply. */
        WRITE,
        /** A Query and its whole Answer. */
        QUERY,
        /** A QueryList and its whole AnswerList. */
        BATCH,
        /** A GetRequest and its GetReply. */
        GET,
        /** The gateway's stream of standing queries starts anew. */
        WATCH_OPEN,
        /** A WatchRequest. */
        WATCH_SENT,
        /** A WatchFrame. */
        WATCH_FRAME,
        /** A look at a standing query of the Java client: a Query and an Answer. The note is the query's name. */
        SAMPLE,
        /** As a sample, with members only for a nearest query. */
        GLANCE,
        /** As a sample, but the sum of the changes that its listener got. {@code sent} is when the query was asked. */
        HEARD,
        /** A FenceOp: with a note when it is first sent, and again with the FenceResult that settles it. */
        FENCE,
        /** An EventsFrame, or as much of one as its reader took. The note is the reader's name. */
        EVENTS,
        /** A MembersRequest and its whole FenceMembers. */
        MEMBERS,
        /** A call of /readyz. */
        READY,
        /** The note is the least number of up-to-date copies that any shard has. */
        COPIES,
        /** A ClusterStatus with only its snapshot, its clock gap and its downtimes. */
        CLOCK,
        /** The recorder itself did not run from {@code sent} to {@code got}. */
        STALL,
        /** The load is over. What follows settles open writes and reads everything back. */
        SETTLE,
        /** Without it, writes may be missing from the record. */
        END
    }

    public static Event of(Kind kind, String source, long sent, long got, MessageLite request, MessageLite reply) {
        return new Event(kind, source, sent, got, got, request.toByteString(), reply.toByteString(), "");
    }

    public static Event noted(Kind kind, String source, long sent, long got, String note) {
        return new Event(kind, source, sent, got, got, ByteString.EMPTY, ByteString.EMPTY, note);
    }

    public Event withNote(String text) {
        return new Event(kind, source, sent, reached, got, request, reply, text);
    }

    public Event reachedBy(long time) {
        return new Event(kind, source, sent, time, got, request, reply, note);
    }

    public boolean succeeded() {
        return note.isEmpty();
    }

    /** The queries of a batch, each as if it had been asked alone. */
    public List<Event> queries() {
        List<Query> queries = request(QueryList.parser()).getQueriesList();
        List<Answered> answers = reply(AnswerList.parser()).getAnswersList();
        return IntStream.range(0, queries.size())
                .mapToObj(i -> of(
                        Kind.QUERY,
                        source,
                        sent,
                        got,
                        queries.get(i),
                        answers.get(i).getAnswer()))
                .toList();
    }

    public <T> T request(Parser<T> parser) {
        return parse(parser, request);
    }

    public <T> T reply(Parser<T> parser) {
        return parse(parser, reply);
    }

    private static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package io.starling.cluster.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.grpc.Metadata;
import io.grpc.Status;
import io.starling.api.WriteHeaders;
import io.starling.api.v1.Answered;
import io.starling.api.v1.Query;
import io.starling.api.v1.Question;
import io.starling.api.v1.Questions;
import io.starling.api.v1.WatchRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Unready;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import io.starling.cluster.sim.World;
import io.starling.cluster.simulation.Violation.Promise;
import java.util.Optional;
import java.util.function.Consumer;

/** Stands in for the server's gRPC layer: turns the calls that the Java client makes into calls on the ports. */
final class PortCalls {
    interface Call {
        void take(byte[] message);

        default void cancel() {}
    }

    interface Caller {
        void reply(ByteString reply);

        void end(Status status);

        long backlogBytes();

        /** How long the present message has waited on the gateway's machine. */
        long waitedNanos();
    }

    private PortCalls() {}

    static Call open(String method, Metadata headers, Ports ports, Caller caller) {
        Consumer<String> refuse = reason -> caller.end(Status.UNAVAILABLE.withDescription(reason));
        Consumer<ByteString> last = reply -> {
            caller.reply(reply);
            caller.end(Status.OK);
        };
        return switch (method) {
            case "Write" ->
                message -> ports.writes()
                        .write(
                                new Writes(message, message.length).ofRun(runOf(headers)),
                                arrival(ports.writes(), headers, caller),
                                caller::reply);
            case "Watch" -> watch(ports.queries(), caller, refuse);
            case "Ask" -> message -> ask(parse(Questions.parser(), message), ports.queries(), caller);
            case "Query" ->
                message -> ports.queries()
                        .query(parse(Query.parser(), message), reply(parts -> last.accept(parts.joined()), refuse));
            case "Status" ->
                message -> ports.admin().status(reply(status -> last.accept(status.toByteString()), refuse));
            default -> throw new UnsupportedOperationException(method + " is not simulated");
        };
    }

    private static long runOf(Metadata headers) {
        String run = headers.get(WriteHeaders.RUN);
        return run == null ? 0 : Long.parseUnsignedLong(run, 16);
    }

    private static Arrival arrival(WritePort writes, Metadata headers, Caller caller) {
        String patience = headers.get(WriteHeaders.PATIENCE_MS);
        boolean overdue = patience != null && caller.waitedNanos() > World.millis(Long.parseLong(patience));
        return new Arrival(writes.nanos() - caller.waitedNanos(), overdue ? Arrival.Kind.OVERDUE : Arrival.Kind.LIVE);
    }

    private static Call watch(QueryPort queries, Caller caller, Consumer<String> refuse) {
        Optional<String> unready = queries.unready().map(Unready::reason);
        if (unready.isPresent()) {
            refuse.accept(unready.get());
            return message -> {};
        }
        QueryPort.Stream stream = queries.open(new QueryPort.Subscriber() {
            @Override
            public void frame(ByteString frame) {
                caller.reply(frame);
            }

            @Override
            public long backlogBytes() {
                return caller.backlogBytes();
            }

            @Override
            public void ended(String reason) {
                refuse.accept(reason);
            }
        });
        return new Call() {
            @Override
            public void take(byte[] message) {
                stream.submit(parse(WatchRequest.parser(), message));
            }

            @Override
            public void cancel() {
                stream.close();
            }
        };
    }

    private static void ask(Questions questions, QueryPort queries, Caller caller) {
        if (questions.getQuestionsCount() == 0) {
            caller.reply(ByteString.EMPTY);
        }
        Consumer<Answered.Builder> send =
                answered -> caller.reply(answered.build().toByteString());
        for (Question question : questions.getQuestionsList()) {
            Answered.Builder answered = Answered.newBuilder().setNumber(question.getNumber());
            queries.query(
                    question.getQuery(),
                    reply(
                            parts -> send.accept(answered.setAnswer(parts.decoded())),
                            reason -> send.accept(answered.setCode(Status.Code.UNAVAILABLE.value())
                                    .setError(reason))));
        }
    }

    private static <T> Reply<T> reply(Consumer<T> onValue, Consumer<String> onRefusal) {
        return new Reply<>() {
            @Override
            public void done(T value) {
                onValue.accept(value);
            }

            @Override
            public void unavailable(String reason) {
                onRefusal.accept(reason);
            }
        };
    }

    private static <T> T parse(Parser<T> parser, byte[] message) {
        try {
            return parser.parseFrom(message);
        } catch (InvalidProtocolBufferException e) {
            throw new Violation(Promise.CONTRACT, "the client sent an unreadable message: " + e);
        }
    }
}

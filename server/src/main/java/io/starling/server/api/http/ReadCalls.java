package io.starling.server.api.http;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.starling.api.v1.Query;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.QueryPort;
import io.starling.model.BadInput;
import io.starling.model.QueryRules;
import io.starling.model.WriteRules;
import io.starling.server.api.exchange.BadLines;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.exchange.Response;
import io.starling.server.api.exchange.WholeBody;
import io.starling.server.api.guard.QueryBatch;
import io.starling.server.api.guard.UrlParameters;
import io.starling.server.api.json.QueryReader;
import io.starling.server.api.standby.StampedBytes;
import io.starling.server.api.watch.StreamOwners;
import io.starling.server.api.watch.Streams;
import io.starling.server.api.watch.WatchBody;
import io.starling.server.api.watch.WatchStream;
import io.starling.server.api.watch.WebSocket;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.function.BooleanSupplier;

/** Serves queries, streams and single objects. */
final class ReadCalls {
    static final String ABSENT = "absent";

    private final Ports ports;
    private final StreamOwners owners;
    private final Streams streams = new Streams();

    ReadCalls(Ports ports, StreamOwners owners) {
        this.ports = ports;
        this.owners = owners;
    }

    void query(Exchange exchange) {
        exchange.read(new WholeBody(exchange, json -> {
            Query query = QueryReader.parse(json);
            if (!QueryRules.isSmall(query) && !query.getCount()) {
                exchange.leaveLoop();
            }
            exchange.ports().queries().query(query, exchange.reply(parts -> {
                if (!exchange.memory.addAnswer(parts.heldBytes())) {
                    throw Refusal.unavailable(exchange.memory.refusal());
                }
                exchange.answer(output -> output.results().answer(query, parts, wantsMissing(exchange)));
            }));
        }));
    }

    void queryAll(Exchange exchange) {
        exchange.read(new WholeBody(exchange, lines -> {
            QueryBatch batch = readBatch(exchange.ports().queries(), lines, new BadLines(exchange.workers));
            batch.ask(exchange.reply(answers -> {
                if (!exchange.memory.addAnswer(QueryBatch.heldBytes(answers))) {
                    throw Refusal.unavailable(exchange.memory.refusal());
                }
                exchange.response.type(Response.JSON_LINES);
                exchange.answer(output -> {
                    for (QueryBatch.Entry entry : batch.entries()) {
                        if (entry.isValid()) {
                            output.results().answer(entry.query(), answers.get(entry.answer()), wantsMissing(exchange));
                        } else {
                            output.results().error(entry.error());
                        }
                    }
                });
            }));
        }));
    }

    /** Whether an answer is to say how old the writes may be that it lacks. */
    static boolean wantsMissing(Exchange exchange) {
        return exchange.request.headers().contains("starling-missing", "true", true);
    }

    private static QueryBatch readBatch(QueryPort port, byte[] lines, BadLines badLines) {
        var batch = new QueryBatch(port);
        try {
            // This charset keeps the bytes as they are, so that bad UTF-8 is found in its own line.
            new String(lines, StandardCharsets.ISO_8859_1)
                    .lines()
                    .filter(line -> !line.isBlank())
                    .forEach(line -> {
                        batch.add(() -> QueryReader.parse(line.getBytes(StandardCharsets.ISO_8859_1)));
                        badLines.count(
                                !batch.entries().get(batch.entries().size() - 1).isValid());
                    });
        } finally {
            badLines.endTurn();
        }
        return batch;
    }

    void watchOnWebSocket(Exchange exchange) {
        WebSocket.check(exchange.request.headers());
        watch(exchange, () -> ports.admin().duty().leaving() || StampedBytes.isFromLeavingNode(exchange.channel));
    }

    void watch(Exchange exchange, BooleanSupplier leaving) {
        Probes.checkReady(ports, exchange);
        WatchStream stream =
                new WatchStream(owners.newId(), exchange, exchange.ports().queries(), streams, leaving);
        exchange.whenOver(stream::close);
        exchange.read(WatchBody.opening(exchange, stream));
        streams.add(stream);
    }

    void steer(Exchange exchange, String id) {
        WatchStream stream = streams.find(id);
        if (stream == null) {
            owners.forward(exchange, id);
        } else if (!exchange.scope().spansAll() && !exchange.scope().space.equals(stream.space())) {
            throw StreamOwners.noSuchStream();
        } else {
            exchange.read(WatchBody.later(exchange, stream));
        }
    }

    void object(Exchange exchange, String encodedId) {
        String id = decode(encodedId);
        WriteRules.checkId(id);
        boolean absent = UrlParameters.flag(exchange.request, ABSENT, false);
        exchange.ports().writes().get(id, exchange.reply(reply -> {
            if (!reply.hasObject() && !(absent && reply.hasExpired())) {
                throw new Refusal(HttpResponseStatus.NOT_FOUND, "there is no object " + BadInput.quote(id));
            }
            exchange.answer(output -> output.results().object(reply));
        }));
    }

    /** Netty gives each byte of a path as one char. A plus is a plus, and bad UTF-8 must not become another id. */
    static String decode(String encodedId) {
        ByteString id;
        try {
            String bytes = URLDecoder.decode(encodedId.replace("+", "%2B"), StandardCharsets.ISO_8859_1);
            id = ByteString.copyFrom(bytes, StandardCharsets.ISO_8859_1);
        } catch (IllegalArgumentException broken) {
            throw new BadInput("the id in the path has a broken escape; write a percent sign as %25");
        }
        if (!id.isValidUtf8()) {
            throw new BadInput("the id in the path is not valid UTF-8");
        }
        return id.toStringUtf8();
    }
}

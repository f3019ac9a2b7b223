package io.starling.server.api.http;

import com.google.common.primitives.Ints;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.starling.api.v1.RetireRequest;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Stamp;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import io.starling.model.BadInput;
import io.starling.model.SourceRules;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.exchange.WholeBody;
import io.starling.server.api.guard.Repeats;
import io.starling.server.api.guard.Retirements;
import io.starling.server.api.guard.UrlParameters;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.SourceReader;
import io.starling.server.api.json.WriteLines;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;

/** Serves the paths on which a source vouches for its watermark, an operator retires it, and a sender tells its wait. */
final class SourceRoutes {
    static final String VOUCH = "/v1/sources";
    static final String RETIRE = "/v1/sources/retire";
    static final String WAITING = "/v1/waiting";
    static final String SENDER = "sender";
    static final String MS = "ms";
    static final String WAITING_WRITES = "/v1/waiting/writes";
    static final String GIVEN_UP_MS = "givenUpMs";

    private SourceRoutes() {}

    /** Takes the age of a sender's oldest live write that has no outcome. */
    static void waiting(Exchange exchange) {
        long sender = UrlParameters.whole(exchange.request, SENDER);
        if (sender == 0) {
            throw BadInput.of("%s must be a whole number from 1", SENDER);
        }
        var word = WriteRequest.newBuilder()
                .setSender(sender)
                .setHoldingMs(Ints.saturatedCast(UrlParameters.whole(exchange.request, MS)));
        WritePort port = exchange.ports().writes();
        port.write(
                Writes.of(word.build())
                        .sentBy(exchange.scope().client)
                        .stamped(StampHeaders.read(exchange.request.headers())),
                Arrival.live(port.nanos()),
                reply -> exchange.run(() -> answer(exchange, "{}\n")));
    }

    /** Takes the lines of writes that wait in their sender. None of them applies. */
    static void waitingWrites(Exchange exchange) {
        long waitingNanos = nanosOf(exchange, MS);
        long givenUpNanos = nanosOf(exchange, GIVEN_UP_MS);
        if (waitingNanos == 0) {
            throw BadInput.of("%s must be a whole number from 1", MS);
        }
        WritePort port = exchange.ports().writes();
        Arrival arrival = Arrival.live(port.nanos());
        Stamp stamp = StampHeaders.read(exchange.request.headers());
        exchange.read(new WholeBody(exchange, lines -> {
            Writes named = WriteLines.encode(new ByteBuilder().add(lines));
            named.restrict();
            port.write(
                    named.named(waitingNanos, givenUpNanos)
                            .sentBy(exchange.scope().client)
                            .stamped(stamp),
                    arrival,
                    reply -> exchange.run(() -> answer(
                            exchange,
                            "{\"takenOver\":" + WriteReply.parseFrom(reply).getTakenOver() + "}\n")));
        }));
    }

    private static long nanosOf(Exchange exchange, String millis) {
        return TimeUnit.MILLISECONDS.toNanos(Ints.saturatedCast(UrlParameters.whole(exchange.request, millis)));
    }

    static void vouch(Exchange exchange, WritePort port) {
        exchange.read(new WholeBody(exchange, json -> {
            var request = VouchRequest.newBuilder()
                    .addWatermarks(SourceReader.watermark(json))
                    .build();
            SourceRules.check(request);
            port.vouch(request, exchange.reply(reply -> {
                if (!reply.getError().isEmpty()) {
                    throw new Refusal(HttpResponseStatus.CONFLICT, reply.getError());
                }
                answer(exchange, "{\"snapshot\":" + reply.getSnapshot() + "}\n");
            }));
        }));
    }

    static void retire(Exchange exchange, WritePort port) {
        exchange.read(new WholeBody(exchange, json -> {
            var request = RetireRequest.newBuilder()
                    .setSource(SourceReader.retiredName(json))
                    .setSeen(UrlParameters.whole(exchange.request, UrlParameters.SEEN))
                    .setRequestId(Repeats.idOf(exchange.request))
                    .build();
            Retirements.retire(
                    port,
                    request,
                    exchange.reply(reply -> answer(exchange, "{\"retired\":" + reply.getRetired() + "}\n")));
        }));
    }

    private static void answer(Exchange exchange, String json) {
        exchange.response.end(json.getBytes(StandardCharsets.UTF_8));
    }
}

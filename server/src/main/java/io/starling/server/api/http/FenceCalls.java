package io.starling.server.api.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceMember;
import io.starling.api.v1.FenceMembers;
import io.starling.api.v1.FencesAtRequest;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Reply;
import io.starling.model.BadInput;
import io.starling.model.FenceRules;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.LineOutput;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.exchange.Response;
import io.starling.server.api.exchange.WholeBody;
import io.starling.server.api.guard.UrlParameters;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.FenceJson;
import io.starling.server.api.json.FenceReader;
import io.starling.server.net.AckTimeout;
import java.io.IOException;
import java.util.Iterator;
import java.util.function.BiConsumer;

/** Serves the definitions, members and events of fences, and the cursors of forwarders. It runs on workers. */
final class FenceCalls {
    static final String CHANNEL = "channel";
    static final String AFTER = "after";
    static final String LON = "lon";
    static final String LAT = "lat";

    private static final String MEMBERS = "/members";

    /** A parsed fence takes so many times its encoded size. */
    private static final int PARSED_TIMES = 6;

    private FenceCalls() {}

    static void list(Exchange exchange) {
        FencePort fences = exchange.ports().fences();
        var at = FencesAtRequest.newBuilder();
        UrlParameters.number(exchange.request, LON).ifPresent(at::setLon);
        UrlParameters.number(exchange.request, LAT).ifPresent(at::setLat);
        list(
                exchange,
                "",
                at.hasLon() || at.hasLat()
                        ? (after, reply) -> fences.listAt(at.setAfter(after).build(), reply)
                        : (after, reply) -> fences.list(after, "", reply));
    }

    private static void list(Exchange exchange, String after, BiConsumer<String, Reply<FencePort.Page>> pages) {
        pages.accept(after, exchange.reply(page -> {
            long bytes = (long) PARSED_TIMES * page.fences().getSerializedSize();
            if (!exchange.memory.add(bytes) && bytes > WholeBody.FREE_BYTES) {
                throw Refusal.unavailable(exchange.memory.refusal());
            }
            exchange.response.type(Response.JSON_LINES);
            var output = new LineOutput(exchange.response::send);
            for (Fence fence : page.fences().getFencesList()) {
                FenceJson.fence(fence, output.next());
            }
            if (page.more()) {
                output.finish();
                exchange.memory.give(bytes);
                list(exchange, page.lastName(), pages);
            } else {
                output.finish(exchange.response::end);
            }
        }));
    }

    /** Takes the path from the fence's name on. */
    static void fence(Exchange exchange, String path) {
        boolean members = path.endsWith(MEMBERS);
        String name = ReadCalls.decode(members ? path.substring(0, path.length() - MEMBERS.length()) : path);
        FenceRules.checkName("fence", name);
        var absent = new Refusal(HttpResponseStatus.NOT_FOUND, "there is no fence " + BadInput.quote(name));
        if (members) {
            exchange.ports()
                    .fences()
                    .members(name, exchange.reply(found -> members(exchange, found.orElseThrow(() -> absent))));
        } else {
            exchange.ports().fences().list("", name, exchange.reply(page -> {
                Fence fence = page.fences().getFencesList().stream().findAny().orElseThrow(() -> absent);
                exchange.answer(output -> FenceJson.fence(fence, output.next()));
            }));
        }
    }

    private static void members(Exchange exchange, FencePort.Visitors visitors) throws IOException {
        if (!exchange.memory.shareAnswer(visitors, visitors.heldBytes())
                || !exchange.memory.addAnswer(visitors.partBytes())) {
            throw Refusal.unavailable(exchange.memory.refusal());
        }
        exchange.answer(output -> {
            int written = 0;
            for (Iterator<FenceMembers> parts = visitors.parts(); parts.hasNext(); ) {
                FenceMembers part = parts.next();
                if (written == 0) {
                    String head = "{\"snapshot\":" + part.getSnapshot() + ",\"stale\":" + part.getStale()
                            + (ReadCalls.wantsMissing(exchange) ? ",\"missingMs\":" + part.getMissingMs() : "");
                    output.next().add(ByteBuilder.ascii(head + ",\"objects\":["));
                }
                for (FenceMember member : part.getMembersList()) {
                    FenceJson.member(
                            member,
                            part.getSnapshot(),
                            written++ == 0 ? output.next() : output.next().add(','));
                }
            }
            output.next().add(ByteBuilder.ascii("]}\n"));
        });
    }

    static void events(Exchange exchange) {
        FencePort.Events events = exchange.ports()
                .fences()
                .events(EventsRequest.newBuilder()
                        .setChannel(UrlParameters.text(exchange.request, CHANNEL))
                        .setAfter(UrlParameters.text(exchange.request, AFTER))
                        .build());
        exchange.whenOver(events::close);
        exchange.channel.post(() -> AckTimeout.set(exchange.channel));
        follow(exchange, events, UrlParameters.text(exchange.request, AFTER).equals("now"));
    }

    /** Sending waits for a slow reader, and only then is more asked for. */
    private static void follow(Exchange exchange, FencePort.Events events, boolean withTime) {
        Reply<FencePort.EventBatch> reply = exchange.reply(batch -> {
            if (exchange.request.method().equals(HttpMethod.HEAD)) {
                exchange.response.end(new byte[0]);
                return;
            }
            if (!exchange.response.isStarted()) {
                exchange.response.type(Response.JSON_LINES).headers().set("x-accel-buffering", "no");
            }
            if (withTime) {
                exchange.response
                        .headers()
                        .set("starling-now", exchange.ports().writes().stampTime());
            }
            var json = new FenceJson();
            var output = new LineOutput(exchange.response::send);
            batch.forEach((bytes, from, to, cursor) -> json.event(bytes, from, to, cursor, output.next()));
            FenceJson.progress(batch.cursor(), batch.progress(), batch.stale(), output.next());
            output.finish();
            follow(exchange, events, false);
        });
        events.next(new FencePort.EventsReply(
                reply,
                reason -> exchange.run(() -> {
                    throw new Refusal(HttpResponseStatus.GONE, reason);
                })));
    }

    static void forwarders(Exchange exchange) {
        exchange.ports()
                .fences()
                .forwarders(exchange.reply(
                        list -> exchange.answer(output -> output.results().status(list))));
    }

    static void save(Exchange exchange) {
        exchange.read(new WholeBody(
                exchange,
                json -> exchange.ports()
                        .fences()
                        .save(
                                FenceReader.forwarder(json),
                                result -> exchange.run(() -> exchange.answer(output ->
                                        FenceJson.result(null, exchange.copies().allowFor(result), output.next()))))));
    }
}

package io.starling.server.api.http;

import com.google.protobuf.Message;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.Space;
import io.starling.model.BadInput;
import io.starling.model.SpaceRules;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.LateCopies;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.exchange.WholeBody;
import io.starling.server.api.guard.Repeats;
import io.starling.server.api.guard.Role;
import io.starling.server.api.guard.UrlParameters;
import io.starling.server.api.json.SpaceReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Serves the paths on which an operator makes, lists and deletes spaces. */
final class SpaceCalls {
    private static final String MADE = "made";

    private SpaceCalls() {}

    /** For the path of one space. */
    static Route route(HttpMethod method, String name) {
        if (method.equals(HttpMethod.DELETE)) {
            return new Route(method, Role.OPERATOR, exchange -> delete(exchange, name), UrlParameters.SEEN, MADE);
        } else if (method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD)) {
            return new Route(HttpMethod.GET, Role.OPERATOR, exchange -> get(exchange, name));
        }
        return new Route(HttpMethod.PUT, Role.OPERATOR, exchange -> put(exchange, name), UrlParameters.SEEN);
    }

    static void list(Exchange exchange) {
        exchange.ports().spaces().list(exchange.reply(list -> exchange.answerWith(() -> list)));
    }

    private static void get(Exchange exchange, String name) {
        SpaceRules.checkName(name);
        exchange.ports()
                .spaces()
                .list(exchange.reply(list -> answer(
                        exchange,
                        list.getSpacesList().stream()
                                .filter(space -> space.getName().equals(name))
                                .findAny()
                                .orElseThrow(() -> unknown(name)))));
    }

    private static void put(Exchange exchange, String name) {
        exchange.read(new WholeBody(exchange, json -> {
            Space space = SpaceReader.parse(name, json).toBuilder()
                    .setSeen(seenBy(exchange))
                    .setRequestId(Repeats.idOf(exchange.request))
                    .build();
            SpaceRules.check(space);
            LateCopies.unlessSeen(
                    space.getSeen(),
                    exchange,
                    () -> exchange.ports()
                            .spaces()
                            .put(
                                    space,
                                    exchange.reply(made -> answer(exchange, made)),
                                    error -> exchange.run(() -> {
                                        throw new BadInput(error);
                                    })));
        }));
    }

    private static void delete(Exchange exchange, String name) throws IOException {
        var request = DeleteSpaceRequest.newBuilder()
                .setName(name)
                .setMade(UrlParameters.whole(exchange.request, MADE))
                .setSeen(seenBy(exchange))
                .setRequestId(Repeats.idOf(exchange.request))
                .build();
        SpaceRules.check(request);
        LateCopies.unlessSeen(
                request.getSeen(),
                exchange,
                () -> exchange.ports().spaces().delete(request, exchange.reply(existed -> {
                    if (!existed) {
                        throw unknown(name);
                    }
                    exchange.response.end("{\"deleted\":true}\n".getBytes(StandardCharsets.UTF_8));
                })));
    }

    private static long seenBy(Exchange exchange) {
        return exchange.ports()
                .spaces()
                .seen(
                        UrlParameters.whole(exchange.request, UrlParameters.SEEN),
                        StampHeaders.read(exchange.request.headers()));
    }

    private static void answer(Exchange exchange, Message message) throws IOException {
        exchange.answer(output -> output.results().status(message));
    }

    private static Refusal unknown(String name) {
        return new Refusal(HttpResponseStatus.NOT_FOUND, SpaceRules.unknown(name));
    }
}

package io.starling.server.api.http;

import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.starling.cluster.port.MapPort;
import io.starling.model.BadInput;
import io.starling.model.MapRules;
import io.starling.model.QueryRules;
import io.starling.server.api.exchange.Body;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.LateCopies;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.guard.Repeats;
import io.starling.server.api.guard.Role;
import io.starling.server.api.guard.UrlParameters;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Serves the paths of a space's road maps. */
final class MapCalls {
    static final String LIST = "/v1/maps";
    static final String ONE = LIST + "/";

    private MapCalls() {}

    /** For the path of one map. */
    static Route route(HttpMethod method, String name) {
        return method.equals(HttpMethod.DELETE)
                ? new Route(method, Role.ADMIN, exchange -> delete(exchange, name), UrlParameters.SEEN)
                : new Route(
                        HttpMethod.PUT,
                        Role.ADMIN,
                        exchange -> exchange.read(new MapBody(exchange, name)),
                        UrlParameters.SEEN);
    }

    static void list(Exchange exchange) {
        exchange.ports().maps().list(exchange.reply(list -> answer(exchange, list)));
    }

    private static void delete(Exchange exchange, String name) {
        MapRules.checkName(name);
        long seen = UrlParameters.whole(exchange.request, UrlParameters.SEEN);
        MapPort maps = portFor(exchange, seen);
        long dated = dated(exchange, seen);
        LateCopies.unlessSeen(
                seen,
                exchange,
                () -> maps.delete(name, dated, exchange.reply(existed -> {
                    if (!existed) {
                        throw new Refusal(HttpResponseStatus.NOT_FOUND, MapRules.unknown(name));
                    }
                    exchange.response.end("{\"deleted\":true}\n".getBytes(StandardCharsets.UTF_8));
                })));
    }

    /** A call that says what its sender has seen needs no id. */
    private static MapPort portFor(Exchange exchange, long seen) {
        String id = Repeats.idOf(exchange.request);
        QueryRules.checkCall(seen, id);
        return exchange.ports().maps().forRequest(seen == 0 ? id : "");
    }

    private static long dated(Exchange exchange, long seen) {
        return exchange.ports().seenOfMaps(seen, StampHeaders.read(exchange.request.headers()));
    }

    private static void answer(Exchange exchange, Message message) throws IOException {
        exchange.answer(output -> output.results().status(message));
    }

    /** Takes a map's file, no faster than the node's disk does. */
    private static final class MapBody implements Body {
        private static final int MOST_UNWRITTEN_BYTES = 1 << 20;

        private final Exchange exchange;
        private final long seen;
        private final MapPort.Upload upload;
        private int unwrittenBytes;

        MapBody(Exchange exchange, String name) {
            this.exchange = exchange;
            MapRules.checkName(name);
            MapRules.checkSize(HttpUtil.getContentLength(exchange.request, 1L));
            seen = UrlParameters.whole(exchange.request, UrlParameters.SEEN);
            upload = portFor(exchange, seen)
                    .put(
                            name,
                            dated(exchange, seen),
                            exchange.reply(map -> answer(exchange, map)),
                            error -> exchange.run(() -> {
                                throw new BadInput(error);
                            }));
            exchange.whenOver(upload::close);
        }

        @Override
        public void chunk(byte[] bytes) {
            unwrittenBytes += bytes.length;
            upload.add(
                    UnsafeByteOperations.unsafeWrap(bytes), () -> exchange.run(() -> unwrittenBytes -= bytes.length));
        }

        @Override
        public boolean hungry() {
            return unwrittenBytes < MOST_UNWRITTEN_BYTES;
        }

        @Override
        public void end() {
            LateCopies.unlessSeen(seen, exchange, upload::end);
        }

        @Override
        public long begunBytes() {
            return 0;
        }
    }
}

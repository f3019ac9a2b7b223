package io.starling.server.api.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.model.WatchLists;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.guard.Role;
import io.starling.server.api.guard.UrlParameters;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.WatchListJson;

/** Serves the paths on which an admin lists and ends a space's standing queries. */
final class WatchListCalls {
    static final String LIST = "/v1/watches";
    static final String ONE = LIST + "/";
    private static final String SORT = "sort";
    private static final String LIMIT = "limit";

    private WatchListCalls() {}

    static Route list() {
        return new Route(HttpMethod.GET, Role.ADMIN, WatchListCalls::list, SORT, LIMIT);
    }

    static Route end(String id) {
        return new Route(HttpMethod.DELETE, Role.ADMIN, exchange -> end(exchange, id));
    }

    private static void list(Exchange exchange) {
        String sort = UrlParameters.text(exchange.request, SORT);
        long limit = UrlParameters.whole(exchange.request, LIMIT);
        if (!sort.isEmpty() && !sort.equals("cost")) {
            throw BadInput.of("sort can only be cost, but is %s", BadInput.quote(sort));
        } else if (limit == 0 && !UrlParameters.text(exchange.request, LIMIT).isEmpty()) {
            throw BadInput.of("limit must be from 1 to %d, but is 0", Limits.LISTED_WATCHES);
        }
        exchange.ports()
                .queries()
                .listWatches(
                        WatchLists.limit(limit), exchange.reply(list -> exchange.response.end(WatchListJson.of(list))));
    }

    private static void end(Exchange exchange, String id) {
        WatchLists.checkId(id);
        exchange.ports().queries().endWatch(id, exchange.reply(existed -> {
            if (!existed) {
                throw new Refusal(HttpResponseStatus.NOT_FOUND, WatchLists.unknown(id));
            }
            exchange.response.end(ByteBuilder.ascii("{\"deleted\":true}\n"));
        }));
    }
}

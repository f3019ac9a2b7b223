package io.starling.server.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.starling.api.v1.RetireRequest;
import io.starling.api.v1.VouchRequest;
import io.starling.cluster.port.WritePort;
import io.starling.model.SourceRules;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.exchange.UrlParameters;
import io.starling.server.api.exchange.WholeBody;
import io.starling.server.api.guard.Repeats;
import io.starling.server.api.guard.Retirements;
import io.starling.server.api.json.SourceReader;
import java.nio.charset.StandardCharsets;

/** Serves the paths on which a source vouches for its watermark, and an operator retires it. */
final class SourceRoutes {
    static final String VOUCH = "/v1/sources";
    static final String RETIRE = "/v1/sources/retire";

    private SourceRoutes() {}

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

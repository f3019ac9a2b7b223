package io.starling.server.api.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.InitRequest;
import io.starling.cluster.port.Ports;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.LateCopies;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.exchange.WholeBody;
import io.starling.server.api.guard.Drains;
import io.starling.server.api.guard.Repeats;
import io.starling.server.api.guard.UrlParameters;
import io.starling.server.api.json.DrainReader;
import io.starling.server.api.json.InitReader;

/** Serves what an operator asks of the cluster. */
final class OperatorCalls {
    private final Ports ports;

    OperatorCalls(Ports ports) {
        this.ports = ports;
    }

    void init(Exchange exchange) {
        exchange.read(new WholeBody(exchange, json -> {
            InitRequest request = InitReader.parse(json);
            ports.admin().init(request, exchange.reply(reply -> {
                if (reply.hasRefusal()) {
                    throw new Refusal(HttpResponseStatus.CONFLICT, reply.getRefusal());
                }
                exchange.answer(output -> output.results().status(reply));
            }));
        }));
    }

    void status(Exchange exchange) {
        ports.admin()
                .status(exchange.reply(
                        status -> exchange.answerWith(() -> exchange.scope().shown(status))));
    }

    void drain(Exchange exchange) {
        exchange.read(new WholeBody(exchange, json -> {
            DrainRequest request = DrainReader.parse(json).toBuilder()
                    .setSeen(UrlParameters.whole(exchange.request, UrlParameters.SEEN))
                    .setRequestId(Repeats.idOf(exchange.request))
                    .build();
            Drains.check(request);
            Runnable send = () -> ports.admin().drain(request, exchange.reply(status -> {
                Drains.checkKnown(request, status);
                exchange.answer(
                        output -> output.results().status(exchange.scope().shown(status)));
            }));
            if (request.getRequestId().isEmpty()) {
                LateCopies.unlessSeen(request.getSeen(), exchange, send);
            } else {
                send.run();
            }
        }));
    }
}

package io.starling.server.api.http;

import io.starling.cluster.port.Ports;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.standby.StampedBytes;
import io.starling.server.api.standby.Standby;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;

/** Tells balancers and monitors how this node is. */
final class Probes {
    private final Ports ports;
    private final Supplier<String> metricsText;

    Probes(Ports ports, Supplier<String> metricsText) {
        this.ports = ports;
        this.metricsText = metricsText;
    }

    void metrics(Exchange exchange) {
        exchange.response
                .type("text/plain; version=0.0.4; charset=utf-8")
                .end(metricsText.get().getBytes(StandardCharsets.UTF_8));
    }

    void ready(Exchange exchange) {
        ports.admin().awaitedInit().ifPresent(reason -> {
            throw Refusal.unavailable(reason);
        });
        checkReady(ports, exchange);
        if (StampedBytes.isFromNodeThatWantsNoNewCallers(exchange.channel)) {
            throw Refusal.unavailable("The node's link to the gateways is too slow for new callers. Try another node.");
        }
        exchange.response.end("{\"ready\":true}\n".getBytes(StandardCharsets.UTF_8));
    }

    static void checkReady(Ports ports, Exchange exchange) {
        Standby.unready(ports.queries(), exchange.channel).ifPresent(reason -> {
            throw Refusal.unavailable(reason);
        });
    }
}

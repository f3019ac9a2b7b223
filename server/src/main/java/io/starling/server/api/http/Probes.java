package io.starling.server.api.http;

import io.starling.cluster.port.Ports;
import io.starling.cluster.port.Unready;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.standby.Readiness;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Tells balancers and monitors how this node is. */
final class Probes {
    /** So much is shown even while the callers' memory is full, which is when a monitor matters most. */
    private static final int USUAL_METRICS_BYTES = 128 << 10;

    private final Ports ports;
    private final Supplier<String> metricsText;

    Probes(Ports ports, Supplier<String> metricsText) {
        this.ports = ports;
        this.metricsText = metricsText;
    }

    void metrics(Exchange exchange) {
        exchange.workers.scrape(() -> {
            if (exchange.isGone()) {
                return;
            }
            byte[] text = exchange.scope().shownMetrics(metricsText.get()).getBytes(StandardCharsets.UTF_8);
            if (text.length > USUAL_METRICS_BYTES && !exchange.memory.addAnswer(text.length)) {
                throw Refusal.unavailable(exchange.memory.refusal());
            }
            exchange.response.type("text/plain; version=0.0.4; charset=utf-8").end(text);
        });
    }

    void ready(Exchange exchange) {
        ports.admin().awaitedInit().ifPresent(reason -> {
            throw Refusal.unavailable(reason);
        });
        Readiness.ofPassingNode(exchange.channel).ifPresent(reason -> {
            throw Refusal.unavailable(reason);
        });
        ports.queries().unready().ifPresent(state -> {
            long nanos = ports.writes().nanos() - state.sinceNanos();
            exchange.response.headers().set("starling-unready-ms", TimeUnit.NANOSECONDS.toMillis(nanos));
            throw Refusal.unavailable(
                    state.cause() == Unready.Cause.JOINING
                            ? ports.admin().awaitedMajority().orElse(state.reason())
                            : state.reason());
        });
        exchange.response.end("{\"ready\":true}\n".getBytes(StandardCharsets.UTF_8));
    }

    static void checkReady(Ports ports, Exchange exchange) {
        Readiness.objection(ports.queries(), exchange.channel).ifPresent(reason -> {
            throw Refusal.unavailable(reason);
        });
    }
}

package io.starling.server.api.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.starling.api.v1.ClusterStatus;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.Reply;
import io.starling.server.api.exchange.Exchange;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.guard.UrlParameters;
import io.starling.server.api.standby.Standby;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Answers {@code /settledz}, by which a rolling restart learns that it may go on to the next node.
 *
 * <p>A readiness probe asks something else, since a neighbour's fault is no reason to keep callers away from this node. For
 * that, a process needs to pass only {@linkplain #ONCE once}.
 */
final class Settling {
    /** It is Kubernetes' default, so that no manifest has all pods turn unready when one dies. */
    static final String ONCE = "once";

    private static final String KUBERNETES_AGENT = "kube-probe/";

    private final Ports ports;

    /** Once it has, taking over other nodes' work no longer counts as being behind. */
    private volatile boolean caughtUp;

    /** They need no token, so they share one request to the leader. Its lock guards it. */
    private final List<Reply<ClusterStatus>> waiting = new ArrayList<>();

    Settling(Ports ports) {
        this.ports = ports;
    }

    void answer(Exchange exchange) {
        String agent = exchange.request.headers().get(HttpHeaderNames.USER_AGENT, "");
        boolean once = UrlParameters.flag(exchange.request, ONCE, agent.startsWith(KUBERNETES_AGENT));
        if (once && caughtUp) {
            answerCaughtUp(exchange);
            return;
        }
        askStatus(exchange.reply(status -> {
            check(status);
            caughtUp = true;
            if (!once && !status.getStopObstacle().isEmpty()) {
                throw Refusal.unavailable(status.getStopObstacle());
            }
            answerCaughtUp(exchange);
        }));
    }

    private void askStatus(Reply<ClusterStatus> reply) {
        synchronized (waiting) {
            waiting.add(reply);
            if (waiting.size() > 1) {
                return;
            }
        }
        ports.admin().status(new Reply<>() {
            @Override
            public void done(ClusterStatus status) {
                takeWaiting().forEach(each -> each.done(status));
            }

            @Override
            public void unavailable(String reason) {
                takeWaiting().forEach(each -> each.unavailable(reason));
            }
        });
    }

    private List<Reply<ClusterStatus>> takeWaiting() {
        synchronized (waiting) {
            var taken = List.copyOf(waiting);
            waiting.clear();
            return taken;
        }
    }

    private void check(ClusterStatus status) {
        int process = ports.admin().process();
        if (!caughtUp
                && status.getNodesList().stream()
                        .noneMatch(node -> node.getProcess() == process && node.getCaughtUp())) {
            throw Refusal.unavailable("this node's copies, vote or regions have not caught up yet");
        } else if (!status.getUnsettled().isEmpty()) {
            throw Refusal.unavailable(status.getUnsettled());
        }
    }

    private void answerCaughtUp(Exchange exchange) {
        AdminPort.Duty duty = ports.admin().duty();
        if (duty.leaving() || duty.gateways().isEmpty()) {
            ports.queries().unready().ifPresent(state -> {
                throw Refusal.unavailable(state.reason());
            });
        } else if (!Standby.hasFoundGateway(exchange.channel)) {
            throw Refusal.unavailable("this node stands by, and has no quick link to a gateway that serves");
        }
        exchange.response.end("{\"settled\":true}\n".getBytes(StandardCharsets.UTF_8));
    }
}

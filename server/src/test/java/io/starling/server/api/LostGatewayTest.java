package io.starling.server.api;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.starling.cluster.port.AdminPort.Duty;
import io.starling.server.api.standby.GatewayLink;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node that stands by loses its gateway. */
@Timeout(Served.PATIENCE_SECONDS)
class LostGatewayTest {
    private static final String UPDATE = "{\"op\":\"update\",\"id\":\"car\",\"seq\":1,\"lon\":1,\"lat\":1}\n";

    private final ScriptedPorts near = new ScriptedPorts();
    private final ScriptedPorts far = new ScriptedPorts();

    @Test
    void theNodeItselfAccountsForAWriteThatAFrozenGatewayNeverTook() throws Exception {
        try (var node = new Served(near.ports());
                var gateway = new Served(far.ports());
                var cable = new Cable(gateway.port)) {
            near.outage = Optional.of("stands by");
            near.duty = new Duty(false, List.of("127.0.0.1:" + cable.port()));
            checkState(node.raw("GET /readyz HTTP/1.1\r\n\r\n").contains("200 OK"));
            var frozen = new CountDownLatch(1);
            var thawed = new CountDownLatch(1);
            far.onArrival = arrival -> {
                cable.lose();
                frozen.countDown();
                Uninterruptibles.awaitUninterruptibly(thawed);
            };

            try (Socket caller = node.connect()) {
                caller.getOutputStream()
                        .write(Served.rawPost("/v1/write", UPDATE).getBytes(ISO_8859_1));
                frozen.await();
                near.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(11));
                boolean hungUp = caller.getInputStream().read() < 0;

                assertThat(near.nextEndOfTicket())
                        .as("once it has %s", hungUp ? "hung up" : "replied")
                        .isEqualTo("default 1");
            } finally {
                thawed.countDown();
            }
        }
    }

    @Test
    void aWriteThatIsUnreadWhenTheNodeWakesAndHangsUpCountsToo() throws Exception {
        try (var node = new Served(near.ports());
                var gateway = new Served(far.ports())) {
            near.outage = Optional.of("stands by");
            near.duty = new Duty(false, List.of("127.0.0.1:" + gateway.port));
            try (Socket caller = node.connect()) {
                caller.getOutputStream().write("GET /readyz HTTP/1.1\r\n\r\n".getBytes(ISO_8859_1));
                checkState(caller.getInputStream().read() == 'H');
                var stalled = new CompletableFuture<Void>();
                var woken = new CountDownLatch(1);
                near.clock = () -> {
                    if (isLookingAtItsLink() && stalled.complete(null)) {
                        Uninterruptibles.awaitUninterruptibly(woken);
                    }
                    return near.nowNanos.get();
                };

                try {
                    stalled.get();
                    caller.getOutputStream()
                            .write(Served.rawPost("/v1/write", UPDATE).getBytes(ISO_8859_1));
                    near.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
                } finally {
                    woken.countDown();
                }

                assertThat(near.nextEndOfTicket()).isEqualTo("default 1");
            }
        }
    }

    private static boolean isLookingAtItsLink() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(GatewayLink.class.getName())
                        && frame.getMethodName().equals("tick")));
    }

    @Test
    void aWriteCountsThoughOnlyItsOwnConnectionStalls() throws Exception {
        try (var node = new Served(near.ports());
                var gateway = new Served(far.ports());
                var cable = new Cable(gateway.port)) {
            near.outage = Optional.of("stands by");
            near.duty = new Duty(false, List.of("127.0.0.1:" + cable.port()));
            far.clock = near.clock;
            checkState(node.raw("GET /readyz HTTP/1.1\r\n\r\n").contains("200 OK"));
            cable.stallsAt = piece -> piece.contains(UPDATE);

            try (Socket caller = node.connect()) {
                caller.getOutputStream()
                        .write(Served.rawPost("/v1/write", UPDATE).getBytes(ISO_8859_1));
                checkState(cable.held.take().contains(UPDATE));
                var twoSeconds = new CountDownLatch(100);
                cable.onLinkPiece = () -> {
                    near.nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(20));
                    twoSeconds.countDown();
                };
                twoSeconds.await();
                checkState(far.writes.get() == 0 && far.refusals.isEmpty());

                assertThat(Iterables.concat(near.tickets, far.tickets)).contains("default opened");
            }
        }
    }
}

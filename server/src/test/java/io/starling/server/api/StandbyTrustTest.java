package io.starling.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.port.AdminPort.Duty;
import io.starling.server.net.Certificates;
import io.starling.server.net.Tls;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whom a node that stands by lets in, and whom a gateway takes for such a node. */
@Timeout(Served.PATIENCE_SECONDS)
class StandbyTrustTest {
    private static final String KEPT = "kept-0123456789ab";
    private static final String LEAKED = "leaked-0123456789";
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    private final ScriptedPorts near = new ScriptedPorts();
    private final ScriptedPorts far = new ScriptedPorts();

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itsOwnTokensAndOriginsHoldAtItsPort(boolean openGateway) throws Exception {
        String both = "read " + KEPT + "\nread " + LEAKED;
        Access theirs = (openGateway ? Access.open() : tokens("theirs", both)).withOrigins(List.of("https://a.test"));
        try (var gateway = serve(far, theirs, null);
                var node = serve(near, tokens("own", both), null);
                Socket stream = standBy(node, gateway.port).connect()) {
            send(stream, "POST /v1/watch HTTP/1.1\r\nAuthorization: Bearer " + LEAKED + "\r\n\r\n");
            far.subscribers.take();

            tokens("own", "read " + KEPT);

            assertThat(far.streamClosed.await(10, TimeUnit.SECONDS)).isTrue();
            String get = "GET /v1/status HTTP/1.1\r\nAuthorization: Bearer %s\r\n%s\r\n";
            assertThat(node.raw(get.formatted(KEPT, ""))).startsWith("HTTP/1.1 200");
            assertThat(node.raw(get.formatted(LEAKED, ""))).startsWith("HTTP/1.1 401");
            assertThat(node.raw("GET /v1/status HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 401");
            assertThat(node.raw(get.formatted(KEPT, "Origin: https://a.test\r\n")))
                    .startsWith("HTTP/1.1 403");
            assertThat(gateway.raw(get.formatted(LEAKED, ""))).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void anOpenNodeOpensNoGateway() throws Exception {
        try (var gateway = serve(far, tokens("theirs", "read " + KEPT), null);
                var node = standBy(serve(near, Access.open(), null), gateway.port)) {
            assertThat(node.raw("GET /v1/status HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 401");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"LINK", "PASS"})
    void aClientIsNotTakenForANode(String opening) throws Exception {
        Tls tls = issue("ours");
        try (var gateway = serve(far, Access.open(), tls);
                Socket client = gateway.connect(tls)) {
            send(client, opening + " /readyz HTTP/1.1\r\n\r\n");

            assertThat(firstLine(client)).startsWith("HTTP/1.1 405");
            awaitNoAllowance();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyACertificateOfTheGatewaysAuthorityPassesCallersOn(boolean ours) throws Exception {
        Tls tls = issue("ours");
        Path other = issue("other").folder();
        Files.write(
                other.resolve(Tls.AUTHORITY_FILE),
                Files.readAllBytes(tls.folder().resolve(Tls.AUTHORITY_FILE)));
        var own = new Tls((ours ? tls : Tls.load(other)).toNodes(), tls.fromNodes(), tls.fromClients(), tls.folder());
        try (var gateway = serve(far, Access.open(), tls);
                var node = standBy(serve(near, Access.open(), own), gateway.port);
                Socket client = node.connect(tls)) {
            send(client, "GET /readyz HTTP/1.1\r\n\r\n");

            assertThat(firstLine(client)).startsWith(ours ? "HTTP/1.1 200" : "HTTP/1.1 503");
        }
    }

    @Test
    void aWebSocketUnderTlsGetsItsFirstLine() throws Exception {
        Tls tls = issue("ours");
        try (var gateway = serve(far, Access.open(), tls);
                var node = standBy(serve(near, Access.open(), tls), gateway.port);
                Socket client = node.connect(tls)) {
            assertThat(Served.openWebSocket(client, "")).hasSize(36);
        }
    }

    @Test
    @ExpectedToFail(
            value =
                    "other-13: no certificate can be revoked, so a key that has leaked passes for a node until it expires",
            withExceptions = AssertionError.class)
    void aKeyThatHasBeenReplacedIsNoLongerANodes() throws Exception {
        Tls leaked = issue("ours");
        Certificates.openAuthority(folder.resolve("ours"))
                .issue(leaked.folder(), List.of("127.0.0.1"), Duration.ofDays(1));
        try (var gateway = serve(far, Access.open(), Tls.load(leaked.folder()));
                var impostor = standBy(serve(near, Access.open(), leaked), gateway.port);
                Socket client = impostor.connect(leaked)) {
            send(client, "GET /readyz HTTP/1.1\r\n\r\n");

            assertThat(firstLine(client)).startsWith("HTTP/1.1 503");
        }
    }

    @Test
    void aNodeThatFallsSilentLosesItsCallersAndItsAllowance() throws Exception {
        try (var gateway = serve(far, Access.open(), null);
                var cable = new Cable(gateway.port);
                var node = standBy(serve(near, Access.open(), null), cable.port());
                var reader = node.watch("")) {
            assertThat(reader.id).isNotEmpty();
            assertThat(far.intake.allowanceNanos()).isPositive();

            cable.lose();

            assertThat(far.streamClosed.await(10, TimeUnit.SECONDS)).isTrue();
            awaitNoAllowance();
        }
    }

    private void awaitNoAllowance() throws InterruptedException {
        long nowNanos = far.nowNanos.addAndGet(SECOND);
        while (far.intake.handedNanos() < nowNanos) {
            Thread.sleep(1);
        }
    }

    private Served standBy(Served node, int gateway) {
        near.outage = Optional.of("stands by");
        near.duty = new Duty(false, List.of("127.0.0.1:" + gateway));
        return node;
    }

    private Access tokens(String name, String text) throws IOException {
        return Access.fromFile(Files.writeString(folder.resolve(name), text));
    }

    private Tls issue(String authority) throws Exception {
        Path issued = folder.resolve(authority + "-node");
        Certificates.openAuthority(Files.createDirectory(folder.resolve(authority)))
                .issue(issued, List.of("127.0.0.1"), Duration.ofDays(1));
        return Tls.load(issued);
    }

    private static Served serve(ScriptedPorts ports, Access access, Tls tls) throws IOException {
        return new Served(ports.ports(), access, tls, 64 << 20, 100);
    }

    private static void send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    private static String firstLine(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1)).readLine();
    }
}

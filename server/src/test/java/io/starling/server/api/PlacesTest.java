package io.starling.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.cluster.port.AdminPort.Duty;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who gets a node's connections when all are taken. A node that stands by has fewer here than its gateway. */
@Timeout(Served.PATIENCE_SECONDS)
class PlacesTest {
    private static final int MOST = 4;
    private static final String GREEDY = "Bearer greedy-0123456789";
    private static final String OTHER = "Bearer other-0123456789";
    private static final String FULL = "limit of " + MOST + " connections";

    private final Closer closer = Closer.create();

    @TempDir
    Path folder;

    @AfterEach
    void stop() throws IOException {
        closer.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoneTokenHasThemAllUntilAnotherNeedsItsShare(boolean standsBy) throws Exception {
        Served node = start(standsBy);
        List<Socket> greedy = hold(node, GREEDY, MOST);
        assertThat(node.raw(get("/v1/status", GREEDY))).contains("503", FULL, "connection: close");
        assertThat(node.raw(get("/metrics", GREEDY))).contains("200 OK");
        assertThat(greedy).allMatch(socket -> isServed(socket, GREEDY));

        List<Socket> other = hold(node, OTHER, MOST / 2);

        assertThat(node.raw(get("/v1/status", OTHER))).contains("503", FULL);
        assertThat(node.raw(get("/v1/status", GREEDY))).contains("503", FULL);
        assertThat(greedy).map(socket -> isServed(socket, GREEDY)).containsExactly(true, true, false, false);
        assertThat(other).allMatch(socket -> isServed(socket, OTHER));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callersWithoutATokenTakeNobodysPlace(boolean standsBy) throws Exception {
        Served node = start(standsBy);
        List<Socket> before = hold(node, GREEDY, MOST - 1);
        List<Socket> strangers = new ArrayList<>();
        for (int i = 0; i < 20 * MOST; i++) {
            strangers.add(closer.register(node.connect()));
            assertThat(ask(strangers.get(i), get("/readyz", ""))).contains("200 OK");
        }

        assertThat(node.raw(get("/v1/status", OTHER))).contains("200 OK");
        assertThat(before).allMatch(socket -> isServed(socket, GREEDY));
        assertThat(ask(strangers.get(0), get("/readyz", ""))).isEmpty();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void strangersFromOneAddressEndNoGreetingFromAnother() throws Exception {
        Served node = start(false);
        Socket slow = closer.register(node.connectFromElsewhere());
        assertThat(ask(slow, get("/readyz", ""))).contains("200 OK");

        for (int i = 0; i < 20 * MOST; i++) {
            assertThat(ask(closer.register(node.connect()), get("/readyz", ""))).contains("200 OK");
        }

        assertThat(isServed(slow, OTHER)).isTrue();
    }

    @Test
    void liveWritesThatFindNoPlaceCountAsRefused() throws Exception {
        var cluster = new ScriptedPorts();
        Served node = serve(cluster, MOST);
        hold(node, GREEDY, MOST);
        String report = "{\"op\":\"update\",\"id\":\"car\",\"seq\":1,\"lon\":13,\"lat\":52}";

        for (String path : List.of("/v1/write?live=false", "/v1/write")) {
            String post = Served.rawPost(path, report).replaceFirst("\r\n", "\r\nAuthorization: " + GREEDY + "\r\n");
            assertThat(node.raw(post)).contains("503", FULL);
        }
        assertThat(node.raw(Served.rawPost("/v1/write", report))).contains("401");

        assertThat(cluster.tickets).containsExactly("default opened", "default 1");
    }

    @Test
    void grpcHasTheSameRule() throws Exception {
        Served node = start(false);
        hold(node, GREEDY, MOST);

        assertThatThrownBy(() -> status(node, GREEDY)).hasMessageContainingAll("UNAVAILABLE", FULL);
        status(node, OTHER);
    }

    @Test
    void aFullGatewayTakesAnotherTokenFromANodeThatStandsBy() throws Exception {
        Served gateway = start(false);
        hold(gateway, GREEDY, MOST);

        assertThat(standBy(gateway).raw(get("/v1/status", OTHER))).contains("200 OK");
    }

    private Served start(boolean standsBy) throws IOException {
        return standsBy ? standBy(serve(new ScriptedPorts(), 1000)) : serve(new ScriptedPorts(), MOST);
    }

    private Served standBy(Served gateway) throws IOException {
        var near = new ScriptedPorts();
        near.duty = new Duty(false, List.of("127.0.0.1:" + gateway.port));
        return serve(near, MOST);
    }

    private Served serve(ScriptedPorts ports, int most) throws IOException {
        Path tokens = Files.writeString(
                Files.createTempFile(folder, "tokens", ""), (GREEDY + "\n" + OTHER).replace("Bearer", "read,write"));
        var served = new Served(ports.ports(), Access.fromFile(tokens), null, 64 << 20, most);
        closer.register(served::close);
        return served;
    }

    private List<Socket> hold(Served node, String token, int count) throws IOException {
        List<Socket> sockets = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            sockets.add(closer.register(node.connect()));
            assertThat(isServed(sockets.get(i), token)).isTrue();
        }
        return sockets;
    }

    private static void status(Served node, String token) {
        var headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), token);
        var unused = StarlingGrpc.newBlockingStub(node.grpc())
                .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
                .status(StatusRequest.getDefaultInstance());
    }

    private static String get(String path, String token) {
        return "GET " + path + " HTTP/1.1\r\nAuthorization: " + token + "\r\n\r\n";
    }

    private static boolean isServed(Socket socket, String token) {
        return ask(socket, get("/v1/status", token)).contains("200 OK");
    }

    /** Returns the response up to the end of its one line, or nothing if the node has hung up. */
    private static String ask(Socket socket, String request) {
        var response = new StringBuilder();
        try {
            socket.getOutputStream().write(request.getBytes(ISO_8859_1));
            for (int read;
                    response.indexOf("}\n") < 0
                            && (read = socket.getInputStream().read()) >= 0; ) {
                response.append((char) read);
            }
        } catch (SocketException reset) {
            return "";
        } catch (IOException silent) {
            throw new AssertionError(silent);
        }
        return response.toString();
    }
}

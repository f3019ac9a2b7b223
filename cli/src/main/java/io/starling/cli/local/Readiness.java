package io.starling.cli.local;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.server.net.HostPort;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Asks a local cluster how far it has come. */
final class Readiness implements AutoCloseable {
    private static final int TIMEOUT_MS = 3000;

    private final Layout layout;
    private final ManagedChannel channel;

    Readiness(Layout layout) {
        this.layout = layout;
        channel = Grpc.newChannelBuilder(layout.gateways().get(0), InsecureChannelCredentials.create())
                .proxyDetector(address -> null)
                .build();
    }

    static boolean listens(String address) {
        try (var socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(HostPort.parse(address).resolve(), TIMEOUT_MS);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** What is still missing, or empty once every node is a member, and every gateway that is not drained is ready. */
    Optional<String> obstacle() {
        Map<String, NodeStatus> members;
        try {
            // The channel would else wait out its backoff from when the gateway was starting.
            channel.resetConnectBackoff();
            members = StarlingGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .status(StatusRequest.getDefaultInstance())
                    .getNodesList()
                    .stream()
                    .collect(Collectors.toMap(NodeStatus::getName, member -> member));
        } catch (StatusRuntimeException e) {
            return Optional.of("the cluster gives no status: " + e.getMessage());
        }
        for (int node = 0; node < layout.nodes(); node++) {
            NodeStatus member = members.get(layout.name(node));
            if (member == null) {
                return Optional.of(
                        members.size() + " of " + layout.nodes() + " nodes are members, but not node-" + node);
            } else if (member.getStopping()) {
                return Optional.of("node-" + node + " is stopping");
            }
        }
        for (int node = 0; node < layout.gateways().size(); node++) {
            String gateway = layout.gateways().get(node);
            Optional<String> refusal = members.getOrDefault(layout.name(node), NodeStatus.getDefaultInstance())
                            .getDraining()
                    ? Optional.empty()
                    : refusalOf(gateway);
            if (refusal.isPresent()) {
                return Optional.of("the gateway " + gateway + " is not ready: " + refusal.get());
            }
        }
        return Optional.empty();
    }

    private static Optional<String> refusalOf(String gateway) {
        try {
            var call = (HttpURLConnection)
                    URI.create("http://" + gateway + "/readyz").toURL().openConnection(Proxy.NO_PROXY);
            call.setConnectTimeout(TIMEOUT_MS);
            call.setReadTimeout(TIMEOUT_MS);
            boolean ready = call.getResponseCode() == HttpURLConnection.HTTP_OK;
            try (InputStream body = ready ? call.getInputStream() : call.getErrorStream()) {
                String text = body == null ? "" : new String(body.readAllBytes(), StandardCharsets.UTF_8).strip();
                return ready ? Optional.empty() : Optional.of(text);
            }
        } catch (IOException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}

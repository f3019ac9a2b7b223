package io.starling.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.starling.api.v1.DrainRequest;
import io.starling.api.v1.ExportRequest;
import io.starling.api.v1.FenceOps;
import io.starling.api.v1.GetRequest;
import io.starling.api.v1.InitRequest;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.StatusRequest;
import io.starling.api.v1.WatchRequest;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.server.api.guard.Role;
import io.starling.server.net.Certificates;
import io.starling.server.net.Tls;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(Served.PATIENCE_SECONDS)
class AccessTest {
    private static final String READER = "Bearer reader-0123456789";
    private static final String WRITER = "Bearer writer-0123456789";
    private static final String ADMIN = "bearer admin-01234567890";
    private static final String WRONG = "Bearer reader-0123456780";
    private static final String UPDATE = "{\"op\":\"update\",\"id\":\"a\",\"seq\":1,\"lon\":1,\"lat\":2}";

    private final ScriptedPorts cluster = new ScriptedPorts();

    @TempDir
    Path folder;

    private Access tokens(String text) throws Exception {
        return Access.fromFile(Files.writeString(folder.resolve("tokens"), text));
    }

    private Served guarded() throws Exception {
        Access access = tokens("# Staff\nread reader-0123456789\r\n\nwrite writer-0123456789\nadmin admin-01234567890");
        return new Served(cluster.ports(), access, null, 1 << 20, 100);
    }

    @Test
    void httpPathsNeedTheirRoles() throws Exception {
        try (Served served = guarded()) {
            for (String path : List.of("/v1/status", "/metrics", "/v1/objects/a")) {
                assertThat(served.get(path).statusCode()).isEqualTo(401);
                assertThat(served.get(path, "Authorization", WRONG).statusCode())
                        .isEqualTo(401);
                assertThat(served.get(path, "Authorization", READER).statusCode())
                        .isIn(200, 404);
            }
            for (String path :
                    List.of("/v1/query", "/v1/watch", "/v1/watch/x", "/v1/sources/retire", "/v1/drain", "/v1/init")) {
                assertThat(served.post(path, "{}").statusCode()).isEqualTo(401);
                assertThat(served.post(path, "{}", "Authorization", WRITER).statusCode())
                        .isEqualTo(403);
            }
            assertThat(served.get("/v1/objects/a", "Authorization", WRITER).statusCode())
                    .isEqualTo(403);
            assertThat(served.post("/v1/write", UPDATE, "Authorization", READER).body())
                    .contains("role write");
            assertThat(served.post("/v1/sources", "{}", "Authorization", READER).body())
                    .contains("role write");
            assertThat(cluster.writes).hasValue(0);
            assertThat(served.post("/v1/write", UPDATE, "Authorization", WRITER).body())
                    .contains("applied");
            assertThat(served.post("/v1/drain", "{\"node\":\"n:1\"}", "Authorization", READER)
                            .statusCode())
                    .isEqualTo(403);
            assertThat(served.post("/v1/drain", "{\"node\":\"n:1\"}", "Authorization", ADMIN)
                            .statusCode())
                    .isEqualTo(200);
            assertThat(served.post("/v1/drain", "{\"node\":\"n:2\"}", "Authorization", ADMIN)
                            .body())
                    .contains("no node 'n:2'");
            assertThat(served.get("/readyz").statusCode()).isEqualTo(200);
        }
    }

    @Test
    void grpcMethodsNeedTheirRoles() throws Exception {
        try (Served served = guarded()) {
            Channel channel = served.grpc();
            var update = WriteRequest.newBuilder().addWrites(Write.getDefaultInstance());
            var restore = update.clone().addWrites(Write.newBuilder().setOp(Write.Op.RESTORE));
            var query = Query.newBuilder()
                    .setNearest(Nearest.newBuilder().setLon(0).setLat(0).setK(1));
            needs(channel, StarlingGrpc.getWriteMethod(), update.build(), WRITER, READER);
            needs(channel, StarlingGrpc.getWriteMethod(), restore.build(), ADMIN, WRITER);
            var forget = update.clone().addWrites(Write.newBuilder().setOp(Write.Op.FORGET));
            needs(channel, StarlingGrpc.getWriteMethod(), forget.build(), ADMIN, WRITER);
            assertThat(cluster.writes).hasValue(5);
            var fences = FenceOps.newBuilder();
            fences.addOpsBuilder().getRestoreBuilder().setRevive(true);
            assertThat(call(channel, StarlingGrpc.getChangeFencesMethod(), fences.build(), WRITER))
                    .isEqualTo(Status.Code.PERMISSION_DENIED);
            needs(channel, StarlingGrpc.getQueryMethod(), query.build(), READER, WRITER);
            needs(
                    channel,
                    StarlingGrpc.getGetMethod(),
                    GetRequest.newBuilder().setId("a").build(),
                    READER,
                    WRITER);
            needs(channel, StarlingGrpc.getInitMethod(), InitRequest.getDefaultInstance(), ADMIN, WRITER);
            needs(channel, StarlingGrpc.getExportMethod(), ExportRequest.getDefaultInstance(), ADMIN, READER);
            needs(
                    channel,
                    StarlingGrpc.getDrainMethod(),
                    DrainRequest.newBuilder().setNode("n:1").build(),
                    ADMIN,
                    WRITER);
            assertThat(call(channel, StarlingGrpc.getWatchMethod(), WatchRequest.getDefaultInstance(), WRITER))
                    .isEqualTo(Status.Code.PERMISSION_DENIED);
            assertThat(call(channel, StarlingGrpc.getStatusMethod(), StatusRequest.getDefaultInstance(), WRITER))
                    .as("a writer finds the other gateways through the status")
                    .isEqualTo(Status.Code.OK);
        }
    }

    private static <T> void needs(Channel channel, MethodDescriptor<T, ?> method, T request, String enough, String less)
            throws Exception {
        assertThat(call(channel, method, request, WRONG)).isEqualTo(Status.Code.UNAUTHENTICATED);
        assertThat(call(channel, method, request, less)).isEqualTo(Status.Code.PERMISSION_DENIED);
        assertThat(call(channel, method, request, enough)).isEqualTo(Status.Code.OK);
    }

    private static <T, R> Status.Code call(Channel channel, MethodDescriptor<T, R> method, T request, String token)
            throws Exception {
        var headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), token);
        var closed = new CompletableFuture<Status>();
        ClientCall<T, R> call = channel.newCall(method, CallOptions.DEFAULT);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        closed.complete(status);
                    }
                },
                headers);
        call.request(10);
        call.sendMessage(request);
        call.halfClose();
        return closed.get().getCode();
    }

    @Test
    void aCommentAmongTheTokensMayBeInLatin1(@TempDir Path scratch) throws Exception {
        Path file = Files.writeString(scratch.resolve("tokens"), "# Café\nread secret-0123456789", ISO_8859_1);

        assertThat(new TokenFile(file, System::nanoTime).roles()).hasSize(1);
    }

    @Test
    void aBadTokenFileIsRefusedWithoutQuotingIt() {
        for (String text : List.of("secret-0123456789", "secret-0123456789 read", "read secret", "# secret")) {
            assertThatThrownBy(() -> tokens(text))
                    .hasMessageContaining("tokens")
                    .hasMessageNotContaining("secret");
        }
    }

    @Test
    void changedTokensCountWithoutARestartAndEndTheCallsOfThoseThatWent() throws Exception {
        try (Served served = guarded();
                Socket stream = served.connect()) {
            stream.getOutputStream()
                    .write(("POST /v1/watch HTTP/1.1\r\nAuthorization: " + READER + "\r\n\r\n").getBytes(UTF_8));
            cluster.subscribers.take();
            Files.writeString(folder.resolve("tokens"), "read " + WRONG.substring("Bearer ".length()));
            cluster.streamClosed.await();
            assertThat(served.get("/metrics", "Authorization", READER).statusCode())
                    .isEqualTo(401);
            assertThat(served.get("/metrics", "Authorization", WRONG).statusCode())
                    .isEqualTo(200);
        }
    }

    @Test
    void aLaterCallDoesNotHideThatAnOpenOneHasLostItsRole() throws Exception {
        Access access = tokens("read,write writer-0123456789");
        var connection = new EmbeddedChannel();
        assertThat(access.callerOf(WRITER, connection).roles()).contains(Role.WRITE);

        tokens("read writer-0123456789");
        while (access.callerOf(WRITER, connection).roles().contains(Role.WRITE)) {
            Thread.sleep(10);
        }

        assertThat(access.isRevoked(connection)).isTrue();
    }

    @Test
    void aFileThatWasNotTakenIsAComplaintUntilItIsMended() throws Exception {
        var timer = tokens("read reader-0123456789").reportTo(cluster);
        try {
            Files.writeString(folder.resolve("tokens"), "raed secret-0123456789");
            while (cluster.complaint.isEmpty()) {
                Thread.sleep(10);
            }
            assertThat(cluster.complaint).contains("accepts no token", folder.resolve("tokens") + ", line 1");

            tokens("read reader-0123456789");
            while (!cluster.complaint.isEmpty()) {
                Thread.sleep(10);
            }
        } finally {
            timer.shutdown();
        }
    }

    /** A credential is a copy that is made at the start. */
    @Test
    void theSystemdUnitGivesTheNodeTheTokensFileItself() throws Exception {
        assertThat(Files.readString(Path.of("../deploy/starling.service")))
                .contains("--tokens /etc/starling/tls/tokens")
                .doesNotContain("LoadCredential=tokens");
    }

    @Test
    void anAllowedSiteMayCallAndAnImpliedPortMakesNoOtherSite() throws Exception {
        Access access = tokens("admin admin-01234567890").withOrigins(List.of("https://Ops.example:443"));
        try (var served = new Served(cluster.ports(), access, null, 1 << 20, 100)) {
            String ask = "OPTIONS /v1/write HTTP/1.1\r\nAccess-Control-Request-Method: POST\r\nOrigin: %s\r\n\r\n";
            assertThat(served.raw(ask.formatted("https://ops.example")))
                    .contains("200 OK", "allow-origin: https://ops.example", "allow-headers: authorization")
                    .containsPattern("allow-headers: .*starling-cluster");
            assertThat(served.raw(ask.formatted("http://ops.example")))
                    .contains("403")
                    .doesNotContain("access-control");
            String get = "GET /v1/status HTTP/1.1\r\nAuthorization: " + ADMIN + "\r\nHost: %s\r\nOrigin: %s\r\n\r\n";
            assertThat(served.raw(get.formatted("x\r\nSec-Fetch-Site: cross-site", "https://ops.example")))
                    .contains("200 OK", "allow-origin: https://ops.example", "expose-headers: starling-cluster");
            assertThat(served.raw(get.formatted("x:443", "https://x"))).contains("200 OK");
            assertThat(served.raw(get.formatted("x:443", "http://x"))).contains("403", "'http://x'", "'x:443'");
        }
        assertThatThrownBy(() -> access.withOrigins(List.of("*"))).hasMessageContaining("no origin");
    }

    @Test
    void aPageOfAnotherSiteCanNeitherWriteNorRead() throws Exception {
        try (var served = new Served(cluster.ports())) {
            for (String[] headers : new String[][] {
                {"Origin", "https://other.example"},
                {"Origin", "null"},
                {"Origin", "http://127.0.0.1:1"},
                {"Sec-Fetch-Site", "cross-site"},
                {"Sec-Fetch-Site", "same-site"}
            }) {
                assertThat(served.post("/v1/write", UPDATE, headers).statusCode())
                        .isEqualTo(403);
                assertThat(served.get("/v1/status", headers).statusCode()).isEqualTo(403);
            }
            for (String host : List.of("rebound.example", "localhost.example", "127.0.0.1.example:80")) {
                assertThat(served.raw(
                                "GET /v1/status HTTP/1.1\r\nHost: " + host + "\r\nSec-Fetch-Site: same-origin\r\n\r\n"))
                        .startsWith("HTTP/1.1 403");
            }
            assertThat(cluster.writes).hasValue(0);
            assertThat(served.post("/v1/write", UPDATE, "Origin", "http://127.0.0.1:" + served.port)
                            .body())
                    .contains("applied");
        }
    }

    @Test
    void thePageHasSecurityHeadersAndNoPathLeavesItsFolder() throws Exception {
        try (Served served = guarded()) {
            var headers = served.get("/test.css").headers();
            assertThat(headers.firstValue("content-security-policy").orElseThrow())
                    .contains("default-src 'self'", "frame-ancestors 'none'");
            assertThat(headers.firstValue("x-content-type-options")).contains("nosniff");
            for (String path : List.of("/../web/test.css", "/%2e%2e/web/test.css", "//test.css")) {
                assertThat(served.raw("GET " + path + " HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 404");
            }
        }
    }

    @Test
    void tlsCarriesBothProtocolsOnOnePort() throws Exception {
        Path issued = folder.resolve("node");
        Certificates.openAuthority(folder).issue(issued, List.of("127.0.0.1"), Duration.ofDays(1));
        var trust = GrpcSslContexts.configure(SslContextBuilder.forClient(), SslProvider.JDK)
                .trustManager(issued.resolve(Tls.AUTHORITY_FILE).toFile())
                .build();
        try (var served = new Served(cluster.ports(), Access.open(), Tls.load(issued), 1 << 20, 9)) {
            var channel = NettyChannelBuilder.forAddress("127.0.0.1", served.port)
                    .sslContext(trust)
                    .build();
            assertThat(call(channel, StarlingGrpc.getStatusMethod(), StatusRequest.getDefaultInstance(), ""))
                    .isEqualTo(Status.Code.OK);
            channel.shutdownNow();
            // Like a browser, this client offers HTTP/2 first.
            var response = HttpClient.newBuilder()
                    .sslContext(((JdkSslContext) trust).context())
                    .build()
                    .send(
                            HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + served.port + "/readyz"))
                                    .build(),
                            HttpResponse.BodyHandlers.ofString());
            assertThat(response.body()).contains("ready");
        }
    }
}

package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.starling.cli.local.LocalCluster;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs the packaged program as a user does. */
class ProcessesIT extends EndToEnd {
    private static final int OBJECTS = 200;
    private static final String ALL = "{\"circle\":{\"lon\":13.4,\"lat\":52.5,\"meters\":5000}}";

    private int port;
    private HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @BeforeEach
    void setUp() {
        port = starling.port;
    }

    @Test
    void acknowledgedWritesSurviveAKillOfAllNodes() throws Exception {
        starling.run("up --nodes 3 --dir cluster --port " + port);
        write("http://127.0.0.1:" + port, "");
        LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"), null, null);
        for (int node = 0; node < 3; node++) {
            assertThat(cluster.process(node).orElseThrow().destroyForcibly()).isTrue();
        }

        starling.run("up --nodes 3 --dir cluster --port " + port);
        assertHoldsAll("http://127.0.0.1:" + (port + 2), "");

        var served = new StringBuilder();
        for (int node = 0; node < 3; node++) {
            served.append(get("http://127.0.0.1:" + (port + node) + "/metrics").body());
        }
        assertThat(served).contains(deployedMetrics(false));

        String status = "status --timeout 60 --server 127.0.0.1:" + port;
        awaitExitCode(status, 0);
        cluster.process(2).orElseThrow().destroyForcibly();
        awaitExitCode(status, 3);

        assertThat(starling.run("down --dir cluster")).contains("Stopped 2 nodes");
        assertThat(cluster.process(0)).isEmpty();
    }

    @Test
    void upPassesOverADrainedNodeAndRestartsOneThatIsStopping() throws Exception {
        String up = "up --nodes 4 --dir cluster --port " + port;
        starling.run(up);
        starling.run("drain 127.0.0.1:" + (port + 3) + " --timeout 60 --server 127.0.0.1:" + port);
        LocalCluster cluster = LocalCluster.open(folder.resolve("cluster"), null, null);
        ProcessHandle stopping = cluster.process(1).orElseThrow();
        String server = "http://127.0.0.1:" + (port + 1);

        // A subscriber that does not move keeps its gateway from stopping for three seconds.
        HttpRequest watch = HttpRequest.newBuilder(URI.create(server + "/v1/watch"))
                .POST(HttpRequest.BodyPublishers.noBody())
                .build();
        try (var unused =
                http.send(watch, HttpResponse.BodyHandlers.ofInputStream()).body()) {
            stopping.destroy();
            while (isReady(server)) {
                Thread.sleep(10);
            }
            starling.run(up);
        }

        assertThat(cluster.process(1).orElseThrow().pid()).isNotEqualTo(stopping.pid());
    }

    @Test
    void aNodeThatWaitsForItsClustersUpgradeStopsCleanly() throws Exception {
        String name = "127.0.0.1:" + port;
        Files.createFile(Files.createDirectories(folder.resolve("old/agent")).resolve("cluster-7"));
        Files.writeString(folder.resolve("old/identity"), "format=3\ncluster=starling\nnode=" + name + "\n");
        Process node = starling.start("node --dir old --name " + name);
        while (!starling.output().contains("This node waits")) {
            assertThat(node.isAlive()).as(starling.output()).isTrue();
            Thread.sleep(100);
        }

        node.destroy();

        assertThat(node.waitFor()).isZero();
    }

    @Test
    void securedNodesServeOnlyTheRightTokensAndStopCleanly() throws Exception {
        starling.run("certs 127.0.0.1");
        var trust = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(folder.resolve("certs/ca.crt").toFile())
                .build();
        http = HttpClient.newBuilder().sslContext(trust.context()).build();
        String shared = " --tls certs/127.0.0.1 --tokens certs/127.0.0.1/tokens --seeds 127.0.0.1:" + (port + 1);
        Process seed = starling.start("node --dir a --name 127.0.0.1:" + (port + 1) + shared);
        Process gateway = starling.start(
                "node --dir b --roles --name 127.0.0.1:" + (port + 2) + " --api 127.0.0.1:" + port + shared);
        String init = "init --ca certs/ca.crt --server 127.0.0.1:" + port + " --token ";
        assertThat(starling.run(init + starling.token("write"), 1)).contains("admin");
        assertThat(starling.run(init + starling.token("admin"))).contains("the new cluster's id");
        assertThat(starling.run(init + starling.token("admin"))).contains("exists already");
        String server = "https://127.0.0.1:" + port;
        while (!isReady(server)) {
            assertThat(List.of(seed, gateway)).as(starling.output()).allMatch(Process::isAlive);
            Thread.sleep(100);
        }

        write(server, starling.token("write"));
        assertHoldsAll(server, starling.token("read"));
        assertThat(post(server + "/v1/write", starling.token("read"), "").statusCode())
                .isEqualTo(403);
        assertThat(post(server + "/v1/query", "not-one-of-the-tokens", ALL).statusCode())
                .isEqualTo(401);
        HttpRequest scrape = HttpRequest.newBuilder(URI.create(server + "/metrics"))
                .header("Authorization", "Bearer " + starling.token("read"))
                .build();
        assertThat(http.send(scrape, HttpResponse.BodyHandlers.ofString()).body())
                .contains(deployedMetrics(true));

        for (Process node : List.of(gateway, seed)) {
            node.destroy();
            assertThat(node.waitFor()).as(starling.output()).isZero();
        }
    }

    private void awaitExitCode(String command, int code) throws Exception {
        while (starling.start(command).waitFor() != code) {
            Thread.sleep(100);
        }
    }

    /** The metrics that the alerts and the dashboard name: those that only nodes with TLS have, or the others. */
    private static List<String> deployedMetrics(boolean ofTls) throws Exception {
        Path deploy = Path.of(System.getProperty("starling.home"), "deploy");
        return Pattern.compile("starling_\\w+")
                .matcher(Files.readString(deploy.resolve("alerts.yaml"))
                        + Files.readString(deploy.resolve("grafana-dashboard.json")))
                .results()
                .map(MatchResult::group)
                .filter(name -> name.startsWith("starling_tls_") == ofTls)
                .toList();
    }

    private HttpResponse<String> get(String url) throws Exception {
        return http.send(HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.ofString());
    }

    private void write(String server, String token) throws Exception {
        String lines = IntStream.range(0, OBJECTS)
                .mapToObj(i ->
                        "{\"op\":\"update\",\"id\":\"car-" + i + "\",\"seq\":1,\"lon\":13.4,\"lat\":52.50" + i + "}")
                .collect(Collectors.joining("\n"));
        String reply;
        do { // A busy machine may refuse some writes for a moment, and a retry is safe.
            reply = post(server + "/v1/write", token, lines).body();
        } while (reply.contains("\"refused\"") || reply.contains("\"unknown\""));
        assertThat(reply.lines()).hasSize(OBJECTS).allMatch(line -> line.matches(".*\"(applied|duplicate)\".*"));
    }

    private void assertHoldsAll(String server, String token) throws Exception {
        HttpResponse<String> answer;
        do {
            answer = post(server + "/v1/query", token, ALL);
        } while (answer.statusCode() == 503);
        assertThat(answer.body())
                .contains(IntStream.range(0, OBJECTS)
                        .mapToObj(i -> "\"car-" + i + "\"")
                        .toList());
    }

    private boolean isReady(String server) throws Exception {
        try {
            return get(server + "/readyz").statusCode() == 200;
        } catch (ConnectException e) {
            return false;
        }
    }

    private HttpResponse<String> post(String url, String token, String body) throws Exception {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(url)).POST(HttpRequest.BodyPublishers.ofString(body));
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}

package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.starling.client.ClientOptions;
import io.starling.client.StarlingClient;
import io.starling.client.Writes;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Docker puts underscores into the names of services. */
class UnderscoresIT extends EndToEnd {
    private String server;

    @BeforeEach
    void startANode() throws Exception {
        Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1 localhost fleet_node fleet_hook\n");
        starling.environment.put("STARLING_JAVA_OPTS", "-Xmx512m -Djdk.net.hosts.file=" + hosts);
        starling.start("node --dir data --bind 127.0.0.1 --api fleet_node:%d --name fleet_node:%d"
                .formatted(starling.port, starling.port + 1));
        server = " --timeout 60 --server fleet_node:" + starling.port;
        starling.run("init" + server);
        Files.writeString(folder.resolve("zones"), """
                {"type":"FeatureCollection","features":[
                {"type":"Feature","id":"rank","geometry":{"coordinates":[10,50],"type":"Point"}}]}
                """);
        starling.run("fences load zones --channel taxis --meters 50" + server);
    }

    @Test
    void verifyReachesSuchANode() throws Exception {
        assertThat(starling.verify("--seconds 6 --filler 100000" + server)).contains("WebSocket results");
    }

    @Test
    void eventsReachSuchAWebhook() throws Exception {
        HttpServer hook =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), starling.port + 2), 0);
        hook.createContext("/in", post -> {
            post.getRequestBody().readAllBytes();
            post.sendResponseHeaders(204, -1);
            post.close();
        });
        hook.start();
        try (var client = StarlingClient.connect(
                ClientOptions.servers("127.0.0.1:" + starling.port).timeout(Duration.ofMinutes(1)))) {
            client.write(Writes.update("cab", 1, 10, 50).build()).join();

            assertThat(starling.run("forward --channel taxis --until-caught-up --name hook --webhook http://fleet_hook:"
                            + hook.getAddress().getPort() + "/in" + server))
                    .contains("Delivered 1 event");
        } finally {
            hook.stop(0);
        }
    }
}

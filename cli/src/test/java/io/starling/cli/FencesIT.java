package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.starling.api.v1.FenceMember;
import io.starling.client.ClientOptions;
import io.starling.client.EventStream;
import io.starling.client.StarlingClient;
import io.starling.client.Writes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;

/** Fences from a file to a real broker, a webhook and a backup. */
class FencesIT extends WithKafka {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @Test
    void eventsReachBothTargetsInOrderAndARestoreKeepsTheQueue() throws Exception {
        upWithTopic(1);
        String server = " --timeout 60 --server 127.0.0.1:" + starling.port;
        Files.writeString(folder.resolve("zones"), """
                {"type":"FeatureCollection","features":[
                {"type":"Feature","id":"rank","geometry":{"coordinates":[10,50],"type":"Point"}},
                {"type":"Feature","properties":null,"geometry":null},
                {"type":"Feature","properties":{"name":"far"},
                 "geometry":{"type":"Polygon","coordinates":[[[0,0],[1,0],[0,1],[0,0]]]}}]}
                """);
        assertThat(starling.run("fences load zones --channel taxis" + server, 1))
                .contains("feature 1", "--meters");
        assertThat(starling.run("fences load zones --channel taxis --meters 50" + server))
                .contains("2 applied");
        List<String> queue = List.of("m", "z", "a", "k");
        queue.subList(0, 3).forEach(this::arrive);

        List<String> posted = new CopyOnWriteArrayList<>();
        HttpServer hook = hookThatFailsOnce(posted);
        try {
            String forward = "forward --channel taxis --until-caught-up --name hook --webhook http://127.0.0.1:"
                    + hook.getAddress().getPort() + server;
            assertThat(starling.run(forward)).contains("status 503", "Delivered 3 events");
            arrive("k");
            assertThat(starling.run(forward)).contains("Delivered 1 event");
        } finally {
            hook.stop(0);
        }
        assertThat(posted)
                .zipSatisfy(
                        queue, (line, id) -> assertThat(line).contains("\"id\":\"" + id + "\",\"event\":\"enter\""));
        starling.run("forward --channel taxis --until-caught-up --topic fixes --kafka " + broker.address + server);
        assertThat(records(queue.size())).isEqualTo(posted);
        starling.run("forward --retire hook" + server);
        assertThat(client.fences().forwarders().join())
                .filteredOn(each -> !each.getRetired())
                .hasSize(1);

        List<FenceMember> members = client.fences().members("rank").join().getMembersList();
        String cursor;
        try (var events = client.fences().events("taxis", EventStream.NOW)) {
            assertThat(Objects.requireNonNull(events.next(PATIENCE)).getEventsList())
                    .isEmpty();
            cursor = events.cursor();
        }
        starling.run("fences delete far" + server);
        starling.run("backup saved" + server);
        starling.run("down --dir cluster");
        starling.run("up --nodes 1 --dir other --port " + starling.port);
        assertThat(starling.run("restore saved" + server)).contains("Fences: 2 applied");
        assertThat(starling.run("fences list" + server)).contains("\"rank\"").doesNotContain("\"far\"");
        try (var other = StarlingClient.connect(
                        ClientOptions.servers("127.0.0.1:" + starling.port).timeout(PATIENCE));
                var events = other.fences().events("taxis", cursor)) {
            List<FenceMember> restored = other.fences().members("rank").join().getMembersList();
            assertThat(restored).map(each -> each.getMember().getId()).isEqualTo(queue);
            assertThat(restored)
                    .map(FenceMember::getEntered)
                    .isEqualTo(members.stream().map(FenceMember::getEntered).toList());
            assertThatThrownBy(() -> events.next(PATIENCE)).hasMessageContaining("the cursor is of the cluster");
        }
    }

    private void arrive(String id) {
        client.write(Writes.update(id, 1, 10, 50).build()).join();
    }

    private static HttpServer hookThatFailsOnce(List<String> posted) throws IOException {
        var failed = new AtomicBoolean();
        HttpServer hook = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        hook.createContext("/", post -> {
            String body = new String(post.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            boolean taken = failed.getAndSet(true) && posted.addAll(body.lines().toList());
            post.sendResponseHeaders(taken ? 204 : 503, -1);
            post.close();
        });
        hook.start();
        return hook;
    }

    private List<String> records(int count) {
        List<String> values = new ArrayList<>();
        try (var consumer =
                new KafkaConsumer<>(broker.settings(), new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(FIXES));
            consumer.seek(FIXES, 0);
            while (values.size() < count) {
                consumer.poll(Duration.ofSeconds(1)).forEach(each -> values.add(each.value()));
            }
        }
        return values;
    }
}

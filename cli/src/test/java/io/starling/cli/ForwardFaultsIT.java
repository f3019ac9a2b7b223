package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.client.Writes;
import java.nio.file.Files;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;

/** A forwarder delivers in order and at least once, whichever process is killed. */
class ForwardFaultsIT extends WithKafka {
    private static final int CARS_EACH = 20;

    private int cars;

    @Test
    void noEventIsLostWithTheForwarderTheBrokerOrTheNode() throws Exception {
        upWithTopic(1);
        var rank = Fence.newBuilder().setName("rank").setChannel("taxis").setVersion(1);
        rank.setCircle(Circle.newBuilder().setLon(10).setLat(50).setMeters(50));
        assertThat(client.fences().put(rank.build()).join().getOutcome()).isEqualTo(Outcome.APPLIED);
        String forward =
                "forward --channel taxis --name taxis --topic fixes --timeout 120 --kafka %s --server 127.0.0.1:%d"
                        .formatted(broker.address, starling.port);
        Process running = starling.start(forward);
        arrive();
        awaitAll(running);

        broker.close();
        arrive();
        broker.restart();
        awaitAll(running);

        broker.close();
        arrive();
        Thread.sleep(3000); // Time to save a position too early.
        running.destroyForcibly().waitFor();
        arrive();
        broker.restart();
        running = starling.start(forward);
        awaitAll(running);

        signal("STOP", running);
        arrive();
        long node = Long.parseLong(
                Files.readString(folder.resolve("cluster/node-0/pid")).strip());
        ProcessHandle process = ProcessHandle.of(node).orElseThrow();
        process.destroyForcibly();
        until(running, () -> process.info().command().isEmpty());
        signal("CONT", running);
        starling.run("up --nodes 1 --dir cluster --port " + starling.port);
        arrive();
        awaitAll(running);
    }

    private void arrive() {
        for (int end = cars + CARS_EACH; cars < end; ) {
            Write report = Writes.update("car-" + cars, 1, 10, 50).build();
            Outcome outcome = client.write(report).join().outcome();
            cars += outcome == Outcome.APPLIED || outcome == Outcome.DUPLICATE ? 1 : 0;
        }
    }

    /** Reads the topic up to the last car's event. Only an exact repeat is left out. */
    private void awaitAll(Process running) throws Exception {
        Set<JsonNode> events = new LinkedHashSet<>();
        var json = new ObjectMapper();
        try (var consumer =
                new KafkaConsumer<>(broker.settings(), new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(FIXES));
            consumer.seek(FIXES, 0);
            until(running, () -> {
                for (var record : consumer.poll(Duration.ofMillis(200))) {
                    events.add(json.readTree(record.value()));
                }
                return events.stream()
                        .anyMatch(event -> event.path("id").asText().equals("car-" + (cars - 1)));
            });
        }
        assertThat(events)
                .map(event ->
                        event.path("event").asText() + " " + event.path("id").asText())
                .isEqualTo(IntStream.range(0, cars)
                        .mapToObj(car -> "enter car-" + car)
                        .toList());
    }
}

package io.starling.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Member;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** {@code ingest} between a real broker and a real node. */
class IngestIT extends EndToEnd {
    private static final int WAVE = 30_000;
    private static final long HOUR_AGO = System.currentTimeMillis() - 3_600_000;

    private static final Logger KAFKA_LOG = Logger.getLogger("org.apache.kafka");

    private KafkaProducer<String, String> producer;
    private Admin admin;
    private int records;

    @Test
    void losesNothingWhenItOrTheNodeIsKilled() throws Exception {
        KAFKA_LOG.setLevel(Level.SEVERE);
        String up = "up --nodes 1 --dir cluster --port " + starling.port;
        String server = "127.0.0.1:" + starling.port;
        try (var broker = new KafkaBroker(folder);
                var topics = Admin.create(broker.settings());
                var sender = new KafkaProducer<>(broker.settings(), new StringSerializer(), new StringSerializer())) {
            admin = topics;
            producer = sender;
            starling.run(up);
            var small = new NewTopic("bad", 1, (short) 1).configs(Map.of("max.message.bytes", "100000"));
            admin.createTopics(List.of(new NewTopic("fixes", 3, (short) 1), small))
                    .all()
                    .get();
            // With a fixed name, a new process need not wait for the killed one to be missed.
            Files.writeString(folder.resolve("client.properties"), "group.instance.id=one\nenable.auto.commit=true");
            String ingest =
                    "ingest --kafka %s --bad-topic bad --kafka-config client.properties --timeout 60 --server %s"
                            .formatted(broker.address, server);
            assertThat(starling.run(ingest + " --topic nosuch", 1)).contains("Kafka has no topic 'nosuch'");
            ingest += " --topic fixes";

            sendWave(0);
            Process first = starling.start(ingest);
            while (committed("starling") < WAVE) {
                assertThat(first.isAlive()).as(starling.output()).isTrue();
                Thread.sleep(50);
            }
            long node = Long.parseLong(
                    Files.readString(folder.resolve("cluster/node-0/pid")).strip());
            ProcessHandle.of(node).orElseThrow().destroyForcibly();
            sendWave(1);
            sendOddRecords();
            Thread.sleep(2000);
            assertThat(committed("starling"))
                    .as("offsets while nothing has an outcome")
                    .isEqualTo(WAVE);
            first.destroyForcibly().waitFor();

            starling.run(up);
            sendWave(2);
            Process second = starling.start(ingest);
            while (committed("starling") == WAVE) {
                assertThat(second.isAlive()).as(starling.output()).isTrue();
                Thread.sleep(10);
            }
            sendWave(3);
            second.destroyForcibly().waitFor();
            starling.run(ingest + " --until-caught-up");

            assertThat(committed("starling")).isEqualTo(records);
            checkObjects(server);
            checkBadRecords(broker);
            sharesAndHandsOnPartitions(ingest.replace("--kafka-config client.properties", "--group pair"));
        }
    }

    private void sharesAndHandsOnPartitions(String ingest) throws Exception {
        Process leaving = starling.start(ingest);
        Process staying = starling.start(ingest);
        while (!starling.output().matches("(?s).*Reading \\[fixes-\\d].*")) {
            Thread.sleep(50);
        }
        sendWave(4);
        leaving.destroy();
        leaving.waitFor();
        sendWave(5);
        while (committed("pair") < records) {
            assertThat(staying.isAlive()).as(starling.output()).isTrue();
            Thread.sleep(50);
        }
        staying.destroy();
        staying.waitFor();
        assertThat(starling.output().lines().filter(line -> line.matches("\\d+ applied.*")))
                .as("the summaries of the runs that were not killed")
                .hasSize(3);
        assertThat(starling.run("query --circle 10,50,50000 --count --timeout 60 --server 127.0.0.1:" + starling.port))
                .contains("\"count\":" + 6 * WAVE + "}");
    }

    private void checkObjects(String server) {
        try (var client = StarlingClient.connect(ClientOptions.servers(server).timeout(Duration.ofMinutes(1)))) {
            List<Member> all =
                    client.query(Queries.circle(10, 50, 50_000).build()).join().getMembersList();
            assertThat(all).hasSize(4 * WAVE).allMatch(member -> member.getSeq() == 1);
            assertThat(client.get("stamped").join().getObject().getFixTime()).isEqualTo(HOUR_AGO);
            assertThat(client.get("timed").join().getObject().getFixTime()).isEqualTo(HOUR_AGO - 5000);
            assertThat(client.get("removed").join().hasObject()).isFalse();
        }
    }

    private void checkBadRecords(KafkaBroker broker) {
        Map<String, String> valuesByCause = new HashMap<>();
        try (var reader = new KafkaConsumer<>(broker.settings(), new StringDeserializer(), new StringDeserializer())) {
            var partitions = List.of(new TopicPartition("bad", 0));
            reader.assign(partitions);
            reader.seekToBeginning(partitions);
            while (reader.position(partitions.get(0))
                    < reader.endOffsets(partitions).get(partitions.get(0))) {
                for (var record : reader.poll(Duration.ofSeconds(1))) {
                    assertThat(new String(
                                    record.headers()
                                            .lastHeader("starling-origin")
                                            .value(),
                                    UTF_8))
                            .matches("fixes/1/\\d+");
                    String cause = new String(
                            record.headers().lastHeader("starling-error").value(), UTF_8);
                    valuesByCause.put(cause.substring(0, 15), record.value());
                }
            }
        }
        assertThat(valuesByCause)
                .hasSize(5)
                .containsEntry("lat must be fro", update("swapped", 100, ""))
                .containsEntry("the JSON is cut", "{\"op\":")
                .containsEntry("the record has ", null)
                .containsEntry("unknown field '", null)
                .containsKey("op must be upda");
    }

    private void sendWave(int wave) {
        for (int car = 0; car < WAVE; car++) {
            String id = "car-" + wave + "-" + car;
            send(new ProducerRecord<>("fixes", id, update(id, 50 + car / 1e6, "")));
        }
        producer.flush();
    }

    private void sendOddRecords() {
        String[] values = {
            update("stamped", 1, ""),
            update("timed", 1, ",\"fixTime\":" + (HOUR_AGO - 5000)),
            update("removed", 1, ""),
            "{\"op\":\"remove\",\"id\":\"removed\",\"seq\":2}",
            update("swapped", 100, ""),
            "{\"op\":",
            null,
            update("huge", 1, ",\"photo\":\"" + "x".repeat(200_000) + "\""),
            "{\"op\":\"mark\",\"id\":\"timed\",\"add\":[\"claimed\"],\"key\":\"1\"}"
        };
        for (String value : values) {
            send(new ProducerRecord<>("fixes", null, HOUR_AGO, "odd", value));
        }
        producer.flush();
    }

    private void send(ProducerRecord<String, String> record) {
        var unused = producer.send(record);
        records++;
    }

    private static String update(String id, double lat, String more) {
        return "{\"op\":\"update\",\"id\":\"" + id + "\",\"seq\":1,\"lon\":10,\"lat\":" + lat + more + "}";
    }

    private long committed(String group) throws Exception {
        return admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get().values().stream()
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }
}

package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.SourceStatus;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a real broker, and the means to fill its topic and to see what {@code ingest} makes of it. */
abstract class WithKafka extends EndToEnd {
    private static final Logger KAFKA_LOG = Logger.getLogger("org.apache.kafka");
    static final TopicPartition FIXES = new TopicPartition("fixes", 0);

    KafkaBroker broker;
    Admin admin;
    StarlingClient client;
    String ingest;
    private int cars;

    @BeforeEach
    void startBroker() throws Exception {
        KAFKA_LOG.setLevel(Level.SEVERE);
        broker = new KafkaBroker(folder);
        admin = Admin.create(broker.settings());
        String server = "127.0.0.1:" + starling.port;
        client = StarlingClient.connect(ClientOptions.servers(server).timeout(Duration.ofMinutes(1)));
        Files.writeString(folder.resolve("client.properties"), "");
        ingest = "ingest --kafka %s --topic fixes --kafka-config client.properties --server %s"
                .formatted(broker.address, server);
    }

    @AfterEach
    void stopBroker() {
        client.close();
        admin.close(Duration.ZERO);
        broker.close();
    }

    /** Waits until results have been stale for two seconds on end, in which it would have stopped if it saw no backlog. */
    void staysStale(Process running) throws Exception {
        until(running, () -> sources().stream().anyMatch(source -> source.getPartsBehind() > 0));
        long untilMs = sources().get(0).getBehindMs() + 2000;
        until(running, () -> {
            assertThat(isStale()).isTrue();
            return sources().get(0).getBehindMs() > untilMs;
        });
    }

    List<SourceStatus> sources() {
        return client.status().join().getSourcesList();
    }

    void upWithTopic(int partitions) throws Exception {
        starling.run("up --nodes 1 --dir cluster --port " + starling.port);
        createTopic(partitions);
    }

    void createTopic(int partitions) throws Exception {
        createTopic(new NewTopic("fixes", partitions, (short) 1));
    }

    void createTopic(NewTopic wanted) throws Exception {
        Uuid id = admin.createTopics(List.of(wanted)).topicId(wanted.name()).get();
        // The broker learns of it a moment later.
        while (admin.listTopics().listings().get().stream().noneMatch(topic -> id.equals(topic.topicId()))) {
            Thread.sleep(10);
        }
    }

    void addPartition(int number) throws Exception {
        admin.createPartitions(Map.of("fixes", NewPartitions.increaseTo(number + 1)))
                .all()
                .get();
        while (admin.describeTopics(List.of("fixes"))
                        .allTopicNames()
                        .get()
                        .get("fixes")
                        .partitions()
                        .size()
                <= number) {
            Thread.sleep(10);
        }
    }

    static String update(String id, int seq, String more) {
        return "{\"op\":\"update\",\"id\":\"" + id + "\",\"seq\":" + seq + ",\"lon\":10,\"lat\":50" + more + "}";
    }

    KafkaProducer<String, String> producer() {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", broker.address, "compression.type", "zstd"),
                new StringSerializer(),
                new StringSerializer());
    }

    void sendCars(int partition, int count) throws Exception {
        try (var producer = producer()) {
            int width = Math.max(partition + 1, producer.partitionsFor("fixes").size());
            for (int sent = 0; sent < count; sent++) {
                String id = nextCarOf(partition, width);
                var receipt = producer.send(new ProducerRecord<>("fixes", partition, id, update(id, 1, "")));
                if (sent == 0) {
                    receipt.get(); // A new partition can refuse the first batch and take the second, which strands the
                    // first.
                }
            }
        }
    }

    private String nextCarOf(int partition, int width) {
        String id;
        do {
            id = "car-" + cars++;
        } while (Utils.toPositive(Utils.murmur2(id.getBytes(StandardCharsets.UTF_8))) % width != partition);
        return id;
    }

    int count() {
        return client.query(Queries.circle(10, 50, 10).build()).join().getMembersCount();
    }

    boolean isStale() {
        return client.query(Queries.circle(10, 50, 10).build()).join().getStale();
    }

    long committed() throws Exception {
        return admin.listConsumerGroupOffsets("starling").partitionsToOffsetAndMetadata().get().values().stream()
                .filter(Objects::nonNull)
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }

    /** A process does not wait long for the broker to see it leave, and only an empty group can be changed. */
    Admin onceGroupIsEmpty() throws Exception {
        while (!admin.describeConsumerGroups(List.of("starling"))
                .all()
                .get()
                .get("starling")
                .members()
                .isEmpty()) {
            Thread.sleep(50);
        }
        return admin;
    }

    void until(Process running, Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            assertThat(running.isAlive()).as(starling.output()).isTrue();
            Thread.sleep(50);
        }
    }

    static void signal(String name, Process process) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }
}

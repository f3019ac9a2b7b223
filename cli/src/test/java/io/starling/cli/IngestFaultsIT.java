package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code ingest} while its topic, its group or the cluster are not as they were. */
class IngestFaultsIT extends EndToEnd {
    private static final Logger KAFKA_LOG = Logger.getLogger("org.apache.kafka");
    private static final TopicPartition FIXES = new TopicPartition("fixes", 0);

    private KafkaBroker broker;
    private Admin admin;
    private StarlingClient client;
    private String ingest;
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

    @Test
    void readsATopicThatWasMadeAgainWhole() throws Exception {
        upWithTopic(1);
        sendCars(0, 100);
        Process running = starling.start(ingest);
        until(running, () -> committed() == 100);

        signal("STOP", running);
        admin.deleteTopics(List.of("fixes")).all().get();
        createTopic(1);
        sendCars(0, 300);
        signal("CONT", running);
        until(running, () -> committed() == 300);

        assertThat(count()).isEqualTo(400);
    }

    @Test
    void commitsNoLeadersEpochWhereItWouldHideANewTopicsLeaders() throws Exception {
        upWithTopic(1);
        sendCars(0, 100);
        starling.run(ingest + " --until-caught-up");

        OffsetAndMetadata commit = admin.listConsumerGroupOffsets("starling")
                .partitionsToOffsetAndMetadata()
                .get()
                .get(FIXES);
        assertThat(commit.leaderEpoch()).isEmpty();
        assertThat(commit.metadata()).endsWith(" leader-epoch:0");
    }

    @Test
    void forgetsThePartitionsThatItGivesUpUnderTheNewerProtocol() throws Exception {
        upWithTopic(2);
        Files.writeString(folder.resolve("client.properties"), "group.protocol=consumer");
        Process first = starling.start(ingest);
        sendCars(0, 100);
        until(first, () -> committed() == 100);
        Process second = starling.start(ingest);
        until(second, () -> starling.output().matches("(?s).*Reading \\[fixes-\\d].*"));

        sendCars(0, 100);
        sendCars(1, 100);
        until(first, () -> count() == 300);
        Thread.sleep(2000); // A partition that it took for its own is behind by now.
        until(first, () -> !isStale() && committed() == 300);
    }

    @Test
    @Timeout(120)
    void resultsCanBeFreshWithDistantBrokers() throws Exception {
        upWithTopic(1);
        sendCars(0, 100);
        try (var unused = broker.openFarLink(100)) {
            Process running = starling.start(ingest.replace(broker.address, "127.0.0.1:" + broker.farPort));
            until(running, () -> committed() == 100);
            Thread.sleep(1000);

            until(running, () -> !isStale());
        }
    }

    @Test
    @Timeout(180)
    void leavesALeaderThatDoesNotKnowThatItHasBeenReplaced() throws Exception {
        upWithTheGroupOnTheFirstBroker();
        try (var link = broker.openControllerLink();
                var second = new KafkaBroker(folder, broker, KafkaBroker.Linked.CONTROLLER)) {
            awaitSecondBroker();
            createTopic(new NewTopic("fixes", Map.of(0, List.of(2, 1))));
            sendCars(0, 100);
            Process running = starling.start(ingest.replace(broker.address, second.address));
            until(running, () -> count() == 100);

            link.close();
            until(running, () -> {
                try (var unattached = Admin.create(broker.settings())) {
                    return unattached.describeCluster().nodes().get().size() == 1;
                }
            });
            sendCars(0, 100);

            until(running, () -> count() == 200 && !isStale());
        }
    }

    @Test
    @Timeout(180)
    void recordsThatWaitForAFollowerCountAsABacklog() throws Exception {
        upWithTheGroupOnTheFirstBroker();
        var settings = new HashMap<>(broker.settings());
        settings.put("acks", "1");
        try (var unused = new KafkaBroker(folder, broker, KafkaBroker.Linked.LEADER);
                var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            awaitSecondBroker();
            createTopic(new NewTopic("fixes", Map.of(0, List.of(1, 2))));
            producer.send(new ProducerRecord<>("fixes", "van", update("van", 1, "")))
                    .get();
            Process running = starling.start(ingest + " --until-caught-up");
            until(running, () -> starling.output().contains("Reading [fixes-0]"));

            staysStale(running);

            try (var unusedLink = broker.openFarLink(0)) {
                assertThat(running.waitFor()).as(starling.output()).isZero();
            }
            assertThat(count()).isEqualTo(1);
        }
    }

    @Test
    @Timeout(120) // Kafka's consumer would look for it after five minutes.
    void readsAnAddedPartitionSoon() throws Exception {
        upWithTopic(1);
        sendCars(0, 100);
        Process running = starling.start(ingest);
        until(running, () -> committed() == 100);

        addPartition(1);
        sendCars(1, 100);
        until(running, () -> committed() == 200);

        assertThat(count()).isEqualTo(200);
    }

    @Test
    void readsAnAddedPartitionWholeThoughANewGroupStartsAtTheEnd() throws Exception {
        upWithTopic(1);
        Files.writeString(
                folder.resolve("client.properties"), "# Café\nauto.offset.reset=latest", StandardCharsets.ISO_8859_1);
        sendCars(0, 100);
        starling.run(ingest + " --until-caught-up");
        assertThat(count()).isZero();

        addPartition(1);
        sendCars(1, 100);
        starling.run(ingest + " --until-caught-up");
        assertThat(count()).isEqualTo(100);

        Process running = starling.start(ingest);
        sendCars(0, 100);
        until(running, () -> committed() == 300);
        signal("STOP", running);
        addPartition(2);
        sendCars(2, 100);
        signal("CONT", running);
        until(running, () -> committed() == 400);
        assertThat(count()).isEqualTo(300);
    }

    @Test
    void keepsTheTagsOfKeysThatMoveWhenAPartitionIsAdded() throws Exception {
        upWithTopic(2);
        starling.run(ingest + " --until-caught-up");
        addPartition(2);
        // Whichever partition is read first, it has later reports of objects whose earlier ones are in another.
        try (var producer = producer()) {
            for (int from = 0; from < 3; from++) {
                for (int to = 0; to < 3; to++) {
                    String id = "van-" + from + "-" + to;
                    producer.send(new ProducerRecord<>("fixes", from, id, update(id, 1, ",\"tags\":[\"busy\"]")))
                            .get();
                    producer.send(new ProducerRecord<>("fixes", to, id, update(id, 2, "")))
                            .get();
                }
            }
        }

        starling.run(ingest + " --until-caught-up");

        assertThat(client.query(Queries.circle(10, 50, 10).build()).join().getMembersList())
                .hasSize(9)
                .allMatch(van -> van.getSeq() == 2 && van.getTagsList().equals(List.of("busy")));
    }

    @Test
    void readsAMirrorWholeAlsoWhereNoOffsetWasCopied() throws Exception {
        upWithTopic(2);
        Files.writeString(folder.resolve("client.properties"), "auto.offset.reset=latest");
        sendCars(0, 100);
        sendCars(1, 100);
        var copied = new OffsetAndMetadata(60, "topic-id:" + Uuid.randomUuid() + " first-partitions:2 leader-epoch:7");
        admin.alterConsumerGroupOffsets("starling", Map.of(FIXES, copied)).all().get();

        starling.run(ingest + " --until-caught-up");

        assertThat(count()).isEqualTo(200);
    }

    @Test
    void stopsAtAGapAndGoesBackInALogThatWasCutShort() throws Exception {
        upWithTopic(1);
        sendCars(0, 100);
        starling.run(ingest + " --until-caught-up");
        sendCars(0, 200);
        admin.deleteRecords(Map.of(FIXES, RecordsToDelete.beforeOffset(250)))
                .all()
                .get();

        assertThat(starling.run(ingest + " --until-caught-up", 1))
                .contains("deleted the records 100 to 249 of fixes-0", "--reset-offsets");
        assertThat(committed()).isEqualTo(100);

        admin.alterConsumerGroupOffsets("starling", Map.of(FIXES, new OffsetAndMetadata(1000)))
                .all()
                .get();
        assertThat(starling.run(ingest + " --until-caught-up")).contains("read again from offset 250");
        assertThat(count()).isEqualTo(150);
    }

    @Test
    void stopsAtRecordsThatCompactionHasDeletedButNotAtThoseOfTransactions() throws Exception {
        upWithTopic(1);
        sendCars(0, 100);
        starling.run(ingest + " --until-caught-up");
        var settings = new HashMap<>(broker.settings());
        settings.put("transactional.id", "one");
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("fixes", "van", "aborted")).get();
            producer.abortTransaction();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("fixes", "van", update("van", 1, "")))
                    .get();
            producer.commitTransaction();
        }
        while (committed() < 104) { // The last marker is written after the commit has returned.
            starling.run(ingest + " --until-caught-up");
        }

        try (var producer = producer()) {
            producer.send(new ProducerRecord<>("fixes", "van", update("van", 2, ",\"tags\":[\"busy\"]")))
                    .get();
            producer.send(new ProducerRecord<>("fixes", "van", update("van", 3, "")))
                    .get();
        }
        compactAway(104);

        assertThat(starling.run(ingest + " --until-caught-up", 1))
                .contains("deleted records of fixes-0 unread, first at offset 104", "--to-offset 104");
        assertThat(committed()).isEqualTo(104);

        admin.alterConsumerGroupOffsets("starling", Map.of(FIXES, new OffsetAndMetadata(104)))
                .all()
                .get();
        assertThat(starling.run(ingest + " --until-caught-up")).contains("fixes-0 is compacted below");
        assertThat(client.get("van").join().getObject().getSeq()).isEqualTo(3);
        assertThat(starling.run(ingest + " --until-caught-up --group new")).contains("fixes-0 is compacted below");
    }

    @Test
    void resultsAreStaleWhileItsGroupIsBehindAndItDoesNotStopHalfWay() throws Exception {
        upWithTopic(2);
        Files.writeString(folder.resolve("client.properties"), "group.protocol=consumer");
        var settings = new HashMap<>(broker.settings());
        settings.putAll(Map.of("group.id", "starling", "group.protocol", "consumer", "enable.auto.commit", false));
        sendCars(0, 100);
        sendCars(1, 100);
        Process running;
        try (var idler = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            idler.subscribe(List.of("fixes"));
            while (idler.assignment().size() < 2) {
                idler.poll(Duration.ofMillis(50));
            }
            running = starling.start(ingest + " --until-caught-up");
            until(running, () -> idler.poll(Duration.ZERO) != null && committed() == 100);

            until(running, this::isStale);
            until(
                    running,
                    () -> client.status().join().getProblemsList().toString().contains("behind its queue"));
        }

        assertThat(running.waitFor()).as(starling.output()).isZero();
        assertThat(count()).isEqualTo(200);
        sendCars(0, 100);
        Process keepingUp = starling.start(ingest);
        until(keepingUp, () -> committed() == 300);
        until(keepingUp, () -> !isStale());
    }

    @Test
    void recordsThatWaitBehindAnOpenTransactionCountAsABacklog() throws Exception {
        upWithTopic(1);
        sendCars(0, 100);
        var settings = new HashMap<>(broker.settings());
        settings.putAll(Map.of("transactional.id", "stalled", "transaction.timeout.ms", 600_000));
        try (var stalled = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            stalled.initTransactions();
            stalled.beginTransaction();
            stalled.send(new ProducerRecord<>("fixes", "van", "never committed"))
                    .get();
            sendCars(0, 100);
            Process running = starling.start(ingest + " --until-caught-up");
            until(running, () -> committed() == 100);

            staysStale(running);
            stalled.abortTransaction();

            assertThat(running.waitFor()).as(starling.output()).isZero();
            assertThat(count()).isEqualTo(200);
        }
    }

    @Test
    void waitsForTheClusterAndSetsLargeCompressedRecordsAside() throws Exception {
        createTopic(1);
        starling.environment.put("STARLING_JAVA_OPTS", "-Xmx160m -Xmn40m");
        try (var producer = producer()) {
            for (int record = 0; record < 300; record++) {
                var unused = producer.send(new ProducerRecord<>("fixes", "van", "[" + "0,".repeat(400_000)));
            }
        }
        sendCars(0, 100);
        Files.writeString(folder.resolve("client.properties"), "compression.type=zstd");
        Process running = starling.start(ingest + " --until-caught-up --timeout 1");
        until(running, () -> starling.output().contains("Waiting for the cluster"));
        starling.environment.clear();
        starling.run("up --nodes 1 --dir cluster --port " + starling.port);

        assertThat(running.waitFor()).as(starling.output()).isZero();
        assertThat(starling.output()).contains("100 applied", "300 set aside");
    }

    @Test
    @ExpectedToFail(
            value = "other-13: a record that is refused for memory holds up all those 16 MiB behind it",
            withExceptions = AssertionError.class)
    void otherObjectsReportsGoOnWhileOneIsRefusedForMemory() throws Exception {
        createTopic(1);
        sendCars(0, 100_000);
        try (var node = new FullNode(starling.port, "car-0")) {
            Process running = starling.start(ingest);
            while (!starling.output().contains("Waiting for the cluster to take") && node.applied.size() < 99_999) {
                Preconditions.checkState(running.isAlive(), starling.output());
                Thread.sleep(50);
            }

            assertThat(node.applied.size()).isEqualTo(99_999);
        }
    }

    @Test
    @ExpectedToFail(
            value = "limit-5: nothing marks results stale while no process reads a topic that has a backlog",
            withExceptions = AssertionError.class)
    void resultsAreStaleWhileNoProcessOfTheGroupRuns() throws Exception {
        createTopic(1);
        sendCars(0, 100);
        for (String command :
                List.of("up --nodes 1 --dir cluster --port " + starling.port, ingest + " --until-caught-up")) {
            Preconditions.checkState(starling.start(command).waitFor() == 0, starling.output());
        }
        sendCars(0, 100);
        Thread.sleep(1000);

        boolean stale = true;
        for (int looks = 0; stale && looks < 600; looks++) {
            stale = isStale();
            Thread.sleep(50);
        }
        assertThat(stale).isTrue();
    }

    /** Long enough for the word of its start to lapse, and for it to have stopped if it saw no backlog. */
    private void staysStale(Process running) throws Exception {
        for (int looks = 0; looks < 40; looks++) {
            until(running, this::isStale);
            Thread.sleep(50);
        }
    }

    private void upWithTheGroupOnTheFirstBroker() throws Exception {
        starling.run("up --nodes 1 --dir cluster --port " + starling.port);
        admin.createTopics(List.of(new NewTopic("starling-bad-records", 1, (short) 1)))
                .all()
                .get();
        assertThat(committed()).isZero(); // That makes the topic of the groups.
    }

    private void awaitSecondBroker() throws Exception {
        while (admin.describeCluster().nodes().get().size() < 2) {
            Thread.sleep(50);
        }
    }

    private void upWithTopic(int partitions) throws Exception {
        starling.run("up --nodes 1 --dir cluster --port " + starling.port);
        createTopic(partitions);
    }

    private void createTopic(int partitions) throws Exception {
        createTopic(new NewTopic("fixes", partitions, (short) 1));
    }

    private void createTopic(NewTopic fixes) throws Exception {
        Uuid id = admin.createTopics(List.of(fixes)).topicId("fixes").get();
        // The broker learns of it a moment later.
        while (admin.listTopics().listings().get().stream().noneMatch(topic -> id.equals(topic.topicId()))) {
            Thread.sleep(10);
        }
    }

    private void addPartition(int number) throws Exception {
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

    private void compactAway(long offset) throws Exception {
        var changes = Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0")
                .entrySet()
                .stream()
                .map(each ->
                        new AlterConfigOp(new ConfigEntry(each.getKey(), each.getValue()), AlterConfigOp.OpType.SET))
                .toList();
        admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "fixes"), changes))
                .all()
                .get();
        try (var consumer =
                new KafkaConsumer<>(broker.settings(), new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(FIXES));
            for (long first = offset; first == offset; ) {
                sendCars(0, 1); // Only a segment that has been followed by another is compacted.
                consumer.seek(FIXES, offset);
                var records = consumer.poll(Duration.ofSeconds(1)).records(FIXES);
                first = records.isEmpty() ? offset : records.get(0).offset();
            }
        }
    }

    private static String update(String id, int seq, String more) {
        return "{\"op\":\"update\",\"id\":\"" + id + "\",\"seq\":" + seq + ",\"lon\":10,\"lat\":50" + more + "}";
    }

    private KafkaProducer<String, String> producer() {
        return new KafkaProducer<>(
                Map.of("bootstrap.servers", broker.address, "compression.type", "zstd"),
                new StringSerializer(),
                new StringSerializer());
    }

    private void sendCars(int partition, int count) throws Exception {
        try (var producer = producer()) {
            for (int sent = 0; sent < count; sent++) {
                String id = "car-" + cars++;
                var receipt = producer.send(new ProducerRecord<>("fixes", partition, id, update(id, 1, "")));
                if (sent == 0) {
                    receipt.get(); // A new partition can refuse the first batch and take the second, which strands the
                    // first.
                }
            }
        }
    }

    private int count() {
        return client.query(Queries.circle(10, 50, 10).build()).join().getMembersCount();
    }

    private boolean isStale() {
        return client.query(Queries.circle(10, 50, 10).build()).join().getStale();
    }

    private long committed() throws Exception {
        return admin.listConsumerGroupOffsets("starling").partitionsToOffsetAndMetadata().get().values().stream()
                .filter(Objects::nonNull)
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }

    private void until(Process running, Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            assertThat(running.isAlive()).as(starling.output()).isTrue();
            Thread.sleep(50);
        }
    }

    private static void signal(String name, Process process) throws Exception {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }
}

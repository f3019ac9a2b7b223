package io.starling.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.client.Queries;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code ingest} while its topic is made again or gets partitions. */
class IngestTopicsIT extends WithKafka {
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
    @Timeout(120) // Kafka's consumer would look for it after five minutes.
    void stopsSoonAtAnAddedPartitionAndGoesOnAtTheOperatorsWord() throws Exception {
        upWithTopic(1);
        sendCars(0, 100);
        Process running = starling.start(ingest);
        until(running, () -> committed() == 100);

        addPartition(1);
        sendCars(1, 100);
        assertThat(running.waitFor()).isOne();
        assertThat(starling.output()).contains("--partitions fixes=2");
        assertThat(count()).isEqualTo(100);
        while (!isStale()) {
            Thread.sleep(50);
        }

        Process next = starling.start(ingest + " --partitions fixes=2");
        until(next, () -> committed() == 200 && !isStale());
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
        starling.run(ingest + " --partitions fixes=2 --until-caught-up");
        assertThat(count()).isEqualTo(100);

        Process running = starling.start(ingest);
        sendCars(0, 100);
        until(running, () -> committed() == 300);
        signal("STOP", running);
        addPartition(2);
        sendCars(2, 100);
        signal("CONT", running);
        assertThat(running.waitFor()).isOne();
        Process next = starling.start(ingest + " --partitions fixes=3");
        until(next, () -> committed() == 400);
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

        starling.run(ingest + " --partitions fixes=3 --until-caught-up");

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

    /** The earlier record lies behind more than one poll holds. */
    @Test
    void withoutTheWordAProcessThatIsBehindLetsNoRecordOvertakeOneOutOfPlace() throws Exception {
        String van = "van-0";
        int home = Utils.toPositive(Utils.murmur2(van.getBytes(UTF_8))) % 2;
        upWithTopic(2);
        Process running = starling.start(ingest);
        sendCars(home, 10);
        until(running, () -> committed() == 10);
        signal("STOP", running);
        sendCars(1 - home, 10_000);
        try (var producer = producer()) {
            producer.send(new ProducerRecord<>("fixes", 1 - home, van, update(van, 1, "")))
                    .get();
            producer.send(new ProducerRecord<>("fixes", home, van, update(van, 2, "")))
                    .get();
        }
        signal("CONT", running);

        assertThat(running.waitFor()).isEqualTo(1);
        int missing = 10_012 - count();
        assertThat(starling.run(ingest + " --partitions fixes=2 --until-caught-up"))
                .contains(missing + " applied");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesTheRecordsOfKeysThatMoveInTheirOrderThoughClocksRunBackwards(boolean newGroup) throws Exception {
        upWithTopic(2);
        if (!newGroup) {
            starling.run(ingest + " --until-caught-up");
        }
        addPartition(2);
        long time = System.currentTimeMillis();
        try (var producer = producer()) {
            for (int move = 0; move < 9; move++) {
                String id = "van-" + move;
                producer.send(new ProducerRecord<>("fixes", move / 3, time--, id, update(id, 1, "")))
                        .get();
                producer.send(new ProducerRecord<>("fixes", move % 3, time--, id, update(id, 2, "")))
                        .get();
            }
        }

        assertThat(starling.run(ingest + " --until-caught-up", 1)).contains("--partitions fixes=3");
        assertThat(count()).isZero();
        assertThat(starling.run(ingest + " --partitions fixes=3 --until-caught-up"))
                .contains("18 applied");
        assertThat(starling.run(ingest + " --until-caught-up")).contains("0 applied, 0 duplicate");
    }
}

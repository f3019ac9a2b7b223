package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** {@code ingest} after Kafka has deleted records or offsets. */
class IngestGapsIT extends WithKafka {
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

        onceGroupIsEmpty()
                .alterConsumerGroupOffsets("starling", Map.of(FIXES, new OffsetAndMetadata(1000)))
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
            compactAway(
                    104,
                    () -> producer.send(new ProducerRecord<>("fixes", "bus", update("bus", 1, "")))
                            .get());
        }

        assertThat(starling.run(ingest + " --until-caught-up", 1))
                .contains("deleted records of fixes-0 unread, first at offset 104", "--to-offset 104");
        assertThat(committed()).isEqualTo(104);

        onceGroupIsEmpty()
                .alterConsumerGroupOffsets("starling", Map.of(FIXES, new OffsetAndMetadata(104)))
                .all()
                .get();
        assertThat(starling.run(ingest + " --until-caught-up")).contains("fixes-0 is compacted below");
        assertThat(client.get("van").join().getObject().getSeq()).isEqualTo(3);
        assertThat(starling.run(ingest + " --until-caught-up --group new", 1))
                .contains("before the group began", "--group new --topic fixes --reset-offsets --to-earliest");
    }

    @Test
    void aNewGroupReadsACompactedTopicOnlyOnceTheGapIsAccepted() throws Exception {
        upWithTopic(1);
        try (var producer = producer()) {
            producer.send(new ProducerRecord<>("fixes", "van", update("van", 1, ",\"tags\":[\"free\"]")))
                    .get();
            compactAway(
                    0,
                    () -> producer.send(new ProducerRecord<>("fixes", "van", update("van", 2, ",\"tags\":[\"busy\"]")))
                            .get());
        }

        assertThat(starling.run(ingest + " --until-caught-up", 1)).contains("fields and removals may be missing");
        onceGroupIsEmpty()
                .alterConsumerGroupOffsets("starling", Map.of(FIXES, new OffsetAndMetadata(0)))
                .all()
                .get();
        starling.run(ingest + " --until-caught-up");

        assertThat(client.get("van").join().getObject().getTagsList()).containsExactly("busy");
    }

    @Test
    void goesOnWhereItWasIfKafkaHasLostItsOffsetsAndStopsIfRecordsWentToo() throws Exception {
        upWithTopic(1);
        sendCars(0, 100);
        starling.run(ingest + " --until-caught-up");
        Files.writeString(folder.resolve("client.properties"), "auto.offset.reset=latest");
        onceGroupIsEmpty().deleteConsumerGroups(List.of("starling")).all().get();
        sendCars(0, 100);

        assertThat(starling.run(ingest + " --until-caught-up")).contains("has lost the group's offsets", "100 applied");

        onceGroupIsEmpty().deleteConsumerGroups(List.of("starling")).all().get();
        sendCars(0, 100);
        admin.deleteRecords(Map.of(FIXES, RecordsToDelete.beforeOffset(250)))
                .all()
                .get();
        assertThat(starling.run(ingest + " --until-caught-up", 1))
                .contains("deleted the records 200 to 249 of fixes-0");
    }

    private void compactAway(long offset, Callable<?> sendOne) throws Exception {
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
                sendOne.call(); // Only a segment that has been followed by another is compacted.
                consumer.seek(FIXES, offset);
                var records = consumer.poll(Duration.ofSeconds(1)).records(FIXES);
                first = records.isEmpty() ? offset : records.get(0).offset();
            }
        }
    }
}

package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.SourceStatus;
import io.starling.client.ClientOptions;
import io.starling.client.SourceLag;
import io.starling.client.StarlingClient;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code ingest} while records wait for it, or for another process of its group. */
class IngestBacklogIT extends WithKafka {
    @Test
    void resultsAreStaleWhileNoProcessOfTheGroupRunsUntilItsSourceIsRetired() throws Exception {
        upWithTopic(1);
        String sources = "sources --timeout 60 --server 127.0.0.1:" + starling.port;
        sendCars(0, 100);
        starling.run(ingest + " --until-caught-up");
        assertThat(starling.run(sources)).contains("no sources");
        Process running = starling.start(ingest);
        until(running, () -> !sources().isEmpty() && !isStale());

        running.destroyForcibly().waitFor();
        sendCars(0, 100);
        Thread.sleep(500);
        assertThat(isStale()).isTrue();
        while (sources().get(0).getPartsBehind() == 0) {
            Thread.sleep(50);
        }

        String name = sources().get(0).getName();
        assertThat(client.status().join().getProblemsList()).anyMatch(problem -> problem.contains(name));
        assertThat(starling.run(sources)).contains("starling/fixes@");
        assertThat(starling.run(sources + " --retire starling", 1)).contains("no source 'starling'");
        starling.run(sources + " --retire " + name);
        while (isStale()) {
            Thread.sleep(50);
        }
    }

    @Test
    void aFirstCommandThatItsGroupRefusesLeavesNoSource() throws Exception {
        upWithTopic(1);
        sendCars(0, 100);

        for (String wrong : List.of("session.timeout.ms=4000", "auto.offset.reset=none")) {
            Files.writeString(folder.resolve("client.properties"), wrong);
            starling.run(ingest, 1);
            assertThat(sources()).as(wrong).isEmpty();
        }
        while (isStale()) {
            Thread.sleep(50);
        }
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resultsAreStaleWhileItsGroupIsBehindAndItDoesNotStopHalfWay(boolean newGroup) throws Exception {
        upWithTopic(2);
        Files.writeString(folder.resolve("client.properties"), "group.protocol=consumer");
        var settings = new HashMap<>(broker.settings());
        settings.putAll(Map.of("group.id", "starling", "group.protocol", "consumer", "enable.auto.commit", false));
        if (!newGroup) {
            catchUpOnce();
        }
        sendCars(0, 100);
        sendCars(1, 100);
        Process running;
        try (var idler = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            idler.subscribe(List.of("fixes"));
            while (idler.assignment().size() < 2) {
                idler.poll(Duration.ofMillis(50));
            }
            running = starling.start(ingest + " --until-caught-up");
            until(
                    running,
                    () -> idler.poll(Duration.ZERO) != null
                            && idler.assignment().size() == 1
                            && committed() == 100);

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
    void aRunThatOnlyCatchesUpLeavesTheSourceOfALastingOne() throws Exception {
        upWithTopic(1);
        Process running = starling.start(ingest);
        until(running, () -> !sources().isEmpty());
        String lasting = sources().get(0).getName();
        running.destroy();
        running.waitFor();

        starling.run(ingest + " --until-caught-up");

        assertThat(sources()).extracting(SourceStatus::getName).contains(lasting);
    }

    @Test
    void aLastingRunSpeaksForTheSourceOfAnInterruptedCatchUp() throws Exception {
        upWithTopic(1);
        Process first = starling.start(ingest);
        until(first, () -> !sources().isEmpty());
        String left = sources().get(0).getName() + "/until-caught-up";
        try (var interrupted = StarlingClient.connect(ClientOptions.servers("127.0.0.1:" + starling.port))) {
            interrupted.sources().report(() -> List.of(SourceLag.of(left, Duration.ofHours(1))));
            until(first, () -> sources().size() == 2);
        }
        first.destroy();
        first.waitFor();

        Process next = starling.start(ingest);
        until(next, () -> !isStale());

        assertThat(sources()).hasSize(2);
    }

    private void catchUpOnce() throws Exception {
        Process first = starling.start(ingest);
        until(
                first,
                () -> !sources().isEmpty()
                        && admin
                                        .listConsumerGroupOffsets("starling")
                                        .partitionsToOffsetAndMetadata()
                                        .get()
                                        .values()
                                        .stream()
                                        .filter(each -> each.metadata().contains("settled-partitions:2"))
                                        .count()
                                == 2);
        first.destroy();
        first.waitFor();
        starling.run("sources --timeout 60 --server 127.0.0.1:" + starling.port + " --retire "
                + sources().get(0).getName());
        while (isStale()) {
            Thread.sleep(50);
        }
    }
}

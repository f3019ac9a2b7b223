package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import java.nio.file.Files;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code ingest} while the cluster does not take its records. */
class IngestRefusalsIT extends WithKafka {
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
            value = "K51: a record that is refused for memory holds up all those 16 MiB behind it",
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
}

package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** {@code ingest} in a space that is at one of its limits. */
class IngestLimitsIT extends WithKafka {

    @Test
    void aFullSpaceHoldsUpNoOtherReaderOfItsGroup() throws Exception {
        upWithTopic(1);
        createTopic(new NewTopic("vans", 1, (short) 1));
        sendCars(0, 10);
        starling.run("spaces put rides --max-ids 1 --server 127.0.0.1:" + starling.port);
        Process full = starling.start(ingest + " --space rides");
        until(
                full,
                () -> client.spaces().list().join().stream()
                        .anyMatch(space -> space.getUse().getIds() > 0));

        starling.run(ingest.replace("fixes", "vans") + " --until-caught-up");

        starling.run("spaces put rides --server 127.0.0.1:" + starling.port);
        until(full, () -> committed() == 10);
    }

    @Test
    void aSlowSpacesBacklogIsCommittedBitByBit() throws Exception {
        upWithTopic(2);
        sendCars(0, 10_000);
        sendCars(1, 10_000);
        starling.run("spaces put rides --writes-per-second 40 --server 127.0.0.1:" + starling.port);
        Process running = starling.start(ingest + " --space rides");

        until(running, () -> committed() > 0);

        assertThat(committed()).isLessThan(2_000);
    }

    @Test
    void aSlowSpaceGetsASortedBacklog() throws Exception {
        upWithTopic(2);
        try (var producer = producer()) {
            for (int sent = 0; sent < 101; sent++) {
                producer.send(new ProducerRecord<>("fixes", 0, "van", update("van", sent == 0 ? 101 : sent, "")))
                        .get();
            }
        }
        starling.run("spaces put rides --writes-per-second 20 --server 127.0.0.1:" + starling.port);

        assertThat(starling.run(ingest + " --space rides --partitions fixes=2 --until-caught-up"))
                .contains("101 applied");
    }
}

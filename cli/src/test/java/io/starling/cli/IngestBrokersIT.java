package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@code ingest} with brokers that are distant or cut off. */
class IngestBrokersIT extends WithKafka {
    @Test
    @Timeout(120)
    void resultsCanBeFreshWithDistantBrokers() throws Exception {
        upWithTopic(1);
        sendCars(0, 100);
        try (var unused = broker.openFarLink(100)) {
            Process running = starling.start(ingest.replace(broker.address, "127.0.0.1:" + broker.farPort));
            until(running, () -> committed() == 100);

            until(running, () -> sources().stream().anyMatch(source -> source.getPartsBehind() == 0));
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
    @Timeout(180)
    void waitsForAKilledBrokerOnlyWhileKafkaListsIt() throws Exception {
        upWithTheGroupOnTheFirstBroker();
        Process running;
        try (var unused = new KafkaBroker(folder, broker, KafkaBroker.Linked.LEADER)) {
            awaitSecondBroker();
            createTopic(new NewTopic("fixes", Map.of(0, List.of(1))));
            sendCars(0, 100);
            running = starling.start(ingest);
            until(running, () -> count() == 100);
        }
        sendCars(0, 100);

        until(running, () -> count() == 200);

        assertThat(admin.describeCluster().nodes().get()).hasSize(1);
        until(running, () -> !isStale());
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
}

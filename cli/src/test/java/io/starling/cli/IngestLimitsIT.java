package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Answer;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import java.time.Duration;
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
    void anIdWithoutRoomHoldsUpNoOtherAndLosesNothingThroughARestart() throws Exception {
        String server = "127.0.0.1:" + starling.port;
        upWithTopic(1);
        starling.run("spaces put rides --max-ids 1 --server " + server);
        try (var rides = StarlingClient.connect(
                        ClientOptions.servers(server).space("rides").timeout(Duration.ofMinutes(1)));
                var producer = producer()) {
            Process first = starling.start(ingest + " --space rides");
            producer.send(new ProducerRecord<>("fixes", "old", update("old", 1, "")))
                    .get();
            until(first, () -> committed() == 1);
            for (int seq = 1; seq <= 100; seq++) {
                // The first would be invalid if the others overtook it, since they are so far apart.
                String tags = seq == 1 ? ",\"tags\":[\"van\"]" : "";
                var unused = producer.send(new ProducerRecord<>("fixes", "new", update("new", 1000 * seq * seq, tags)));
                unused = producer.send(new ProducerRecord<>("fixes", "old", update("old", 1 + seq, "")));
            }
            producer.flush();

            until(first, () -> isFreshWith(rides, 1, 101));
            first.destroy();
            first.waitFor();
            assertThat(committed()).isOne();

            Process second = starling.start(ingest + " --space rides --until-caught-up");
            until(second, () -> starling.output().contains("100 records wait for room"));
            starling.run("spaces put rides --server " + server);

            assertThat(second.waitFor()).isZero();
            assertThat(committed()).isEqualTo(201);
            assertThat(starling.output()).contains("100 applied, 0 duplicate, 0 superseded");
            assertThat(rides.get("new").join().getObject().getTagsList()).containsExactly("van");
        }
    }

    private static boolean isFreshWith(StarlingClient space, int members, long seq) {
        Answer answer = space.query(Queries.circle(10, 50, 10).build()).join();
        return !answer.getStale()
                && answer.getMembersCount() == members
                && answer.getMembers(0).getSeq() == seq;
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

package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Query;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import io.starling.client.Writes;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class IngestSpaceIT extends WithKafka {
    @Test
    void itFillsOnlyItsSpaceAndItsLossMakesOnlyThatStale() throws Exception {
        String server = "127.0.0.1:" + starling.port;
        Query near = Queries.circle(10, 50, 10).build();
        upWithTopic(1);
        sendCars(0, 100);
        assertThat(starling.run(ingest + " --space rides", 1)).contains("rides");
        starling.run("spaces put rides --server " + server);

        try (var rides = StarlingClient.connect(
                ClientOptions.servers(server).space("rides").timeout(Duration.ofMinutes(1)))) {
            Process running = starling.start(ingest + " --space rides");
            until(running, () -> {
                Answer answer = rides.query(near).join();
                return answer.getMembersCount() == 100 && !answer.getStale();
            });
            running.destroyForcibly().waitFor();
            while (!rides.query(near).join().getStale() || isStale()) {
                Thread.sleep(50);
            }

            assertThat(rides.status().join().getSourcesList()).hasSize(1);
            assertThat(count()).isZero();
        }
    }

    @Test
    void aGroupThatHasReadIntoOneSpaceIsRefusedForAnother() throws Exception {
        upWithTopic(1);
        sendCars(0, 100);
        starling.run("spaces put rides --server 127.0.0.1:" + starling.port);
        starling.run(ingest + " --until-caught-up --space rides");

        assertThat(starling.run(ingest + " --until-caught-up", 1)).contains("/rides@", "--group of its own");
        assertThat(sources()).hasSize(1);

        starling.run(ingest + " --until-caught-up --group other");
        assertThat(count()).isEqualTo(100);
    }

    @Test
    void itStopsWhenItsSpaceIsMadeAgain() throws Exception {
        String server = " --server 127.0.0.1:" + starling.port;
        upWithTopic(1);
        sendCars(0, 100);
        starling.run("spaces put rides" + server);
        Process running = starling.start(ingest + " --space rides");
        until(running, () -> committed() == 100);

        signal("STOP", running);
        client.spaces().delete("rides").join();
        starling.run("spaces put rides" + server);
        sendCars(0, 100);
        signal("CONT", running);
        while (running.isAlive() && committed() == 100) {
            Thread.sleep(50);
        }

        assertThat(committed()).isEqualTo(100);
        assertThat(running.exitValue()).isOne();
        assertThat(starling.output()).contains("made again");
        assertThat(starling.run(ingest + " --space rides", 1)).contains("lacks those records");
    }

    @Test
    void itsClientGivesUpAWriteToTheFormerSpace() throws Exception {
        String server = "127.0.0.1:" + starling.port;
        upWithTopic(1);
        starling.run("spaces put rides --server " + server);
        var options = ClientOptions.servers(server).space("rides").retryFor(Duration.ofMinutes(5));

        try (var rides = StarlingClient.connect(options.spaceMade(1))) {
            assertThat(rides.write(Writes.update("car", 2, 10, 50).build())
                            .handle((result, failure) -> result + " " + failure))
                    .succeedsWithin(Duration.ofMinutes(1))
                    .asString()
                    .contains("made again");
        }
    }
}

package io.starling.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import io.starling.client.WriteResult;
import io.starling.client.Writes;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node with a small heap, and a caller who would fill it. */
class MemoryIT extends EndToEnd {
    private int objects;

    @Test
    void aFullNodeServesItsFleetAlsoAfterARestartAndTakesMoreOnceItHasMoreMemory() throws Exception {
        try (var client = restartWith("-Xmx160m")) {
            assertThat(client.write(car(1)).join().isApplied()).isTrue();
            flood(client);
        }
        try (var client = restartWith("-Xmx160m")) {
            flood(client);
            assertThat(client.write(car(2)).join().isApplied()).isTrue();
            assertThat(client.query(Queries.nearest(50, 50, 1).build())
                            .join()
                            .getMembers(0)
                            .getSeq())
                    .isEqualTo(2);
            assertThat(client.status().join().getProblemsList()).anyMatch(problem -> problem.contains("memory"));
            assertThat(URI.create("http://127.0.0.1:" + starling.port + "/metrics")
                            .toURL()
                            .openStream())
                    .asString(UTF_8)
                    .containsPattern("(?m)^starling_writes_failed_total\\S* [1-9]");
        }
        assertThat(starling.run("forget --gone-for 60 --server 127.0.0.1:" + starling.port))
                .contains("ids");
        try (var client = restartWith("-Xmx400m")) {
            assertThat(client.write(fat()).join().isApplied()).isTrue();
        }
    }

    private StarlingClient restartWith(String heap) throws Exception {
        starling.run("down --dir cluster");
        starling.environment.put("STARLING_JAVA_OPTS", "-Xms64m -Xmn16m " + heap);
        starling.run("up --nodes 1 --dir cluster --port " + starling.port);
        return StarlingClient.connect(ClientOptions.servers("127.0.0.1:" + starling.port)
                .timeout(Duration.ofSeconds(60))
                .retryFor(Duration.ofSeconds(3)));
    }

    private void flood(StarlingClient client) {
        while (IntStream.range(0, 200).mapToObj(i -> client.write(fat())).toList().stream()
                        .map(CompletableFuture::join)
                        .filter(MemoryIT::lacksMemory)
                        .count()
                == 0) {
            assertThat(objects).isLessThan(30_000);
        }
    }

    private static boolean lacksMemory(WriteResult result) {
        return result.outcome() == Outcome.REFUSED && result.error().contains("memory");
    }

    private static Write car(int seq) {
        return Writes.update("car", seq, 50, 50).setTags(Writes.tags("free")).build();
    }

    /** Short tags of its own cost a region far more than the ledger, so both must count. */
    private Write fat() {
        int first = 64 * objects++;
        String[] tags =
                IntStream.range(first, first + 64).mapToObj(Integer::toString).toArray(String[]::new);
        return Writes.update("fat-" + first, 1, 1, 2).setTags(Writes.tags(tags)).build();
    }
}

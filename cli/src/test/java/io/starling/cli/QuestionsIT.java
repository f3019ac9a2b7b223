package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Center;
import io.starling.api.v1.Member;
import io.starling.client.Changes;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.QueryResult;
import io.starling.client.StandingQuery;
import io.starling.client.StarlingClient;
import io.starling.client.StarlingException;
import io.starling.client.WatchListener;
import io.starling.client.Writes;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Runs the examples of docs/questions.md, and follows and ends a watch through the Java client and the command. */
class QuestionsIT extends EndToEnd {
    private static final Pattern EXAMPLE =
            Pattern.compile("\\$ curl '?localhost:7000([^ '\n]+)'?(?: --data-binary '([^']*)')?\n((?:\\{.*\n)+)");

    /** What differs from run to run. */
    private static final String VARYING = "\"(snapshot|ageMs|cores)\":[\\d.]+|\"[0-9a-f]{12}-\\d+-\\d+\"|127[\\d.:]+";

    @Test
    void theManualsExamplesHoldAndAnAdminEndsAWatch() throws Exception {
        String address = "127.0.0.1:" + starling.port;
        starling.run("up --nodes 2 --dir cluster --port " + starling.port);
        BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
        // A watch that leaves a stalled gateway for the other gets a new id.
        try (var client = StarlingClient.connect(
                ClientOptions.servers(address).pinned(true).name("dispatch").timeout(Duration.ofSeconds(60)))) {
            client.watch("escort", Queries.nearestTo("car-1", 5).build(), new WatchListener() {
                @Override
                public void onResult(StandingQuery query, Changes changes) {
                    heard.add(query.result());
                }

                @Override
                public void onError(StandingQuery query, StarlingException error) {
                    heard.add(error.getMessage());
                }
            });
            assertThat(((QueryResult) next(heard)).center()).isEmpty();

            List<MatchResult> examples = EXAMPLE.matcher(Files.readString(Path.of("../docs/questions.md")))
                    .results()
                    .toList();
            assertThat(examples).hasSize(9);
            for (MatchResult example : examples) {
                assertThat(call(address + example.group(1), example.group(2)).replaceAll(VARYING, ""))
                        .isEqualTo(example.group(3).replaceAll(VARYING, ""));
            }

            client.write(Writes.update("car-1", 8, 13.4, 52.503).build()).join();
            QueryResult result = (QueryResult) next(heard);
            while (result.center().map(Center::getSeq).orElse(0L) < 8) {
                result = (QueryResult) next(heard);
            }
            assertThat(result.members()).extracting(Member::getId).containsExactly("car-3", "car-2");
            assertThat(client.fences().at(13.4, 52.5).join()).hasSize(1);

            String id = client.listWatches(5).join().getWatches(0).getId();
            assertThat(starling.run("watches --server " + address))
                    .contains(id, "dispatch", "escort", "1 of 1 watches");
            starling.run("watches --end " + id + " --server " + address);
            assertThat(call(address + "/v1/watches", null)).isEqualTo("{\"total\":0,\"watches\":[]}\n");
            assertThat(next(heard)).asString().contains("An admin has ended this watch");
            assertThat(starling.run("watches --end " + id + " --server " + address, 1))
                    .contains("no watch");
        }
    }

    private static Object next(BlockingQueue<Object> queue) throws InterruptedException {
        return Objects.requireNonNull(queue.poll(60, TimeUnit.SECONDS), "nothing came");
    }

    /** Whether a result is stale depends on the machine, so it asks until none is. */
    private static String call(String url, @Nullable String body) throws Exception {
        var request = HttpRequest.newBuilder(URI.create("http://" + url)).version(HttpClient.Version.HTTP_1_1);
        if (body != null) {
            request.POST(HttpRequest.BodyPublishers.ofString(body));
        }
        String reply = HttpClient.newHttpClient()
                .send(request.build(), HttpResponse.BodyHandlers.ofString())
                .body();
        return reply.contains("staleBecause") ? call(url, body) : reply;
    }
}

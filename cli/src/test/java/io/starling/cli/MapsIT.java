package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Answered;
import io.starling.api.v1.Member;
import io.starling.cli.maps.RiverTown;
import io.starling.client.Changes;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.QueryResult;
import io.starling.client.StandingQuery;
import io.starling.client.StarlingClient;
import io.starling.client.StarlingException;
import io.starling.client.WatchListener;
import io.starling.client.Writes;
import io.starling.roads.plain.Town;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Road maps through the commands, HTTP and the Java client. */
class MapsIT extends EndToEnd {
    private static final String QUERY =
            "{'nearest':{'lon':13.002,'lat':52,'k':5,'road':{'map':'city','by':'meters','max':5000}}}";

    @Test
    void aMapIsPutQueriedReplacedAndNamedByABackup() throws Exception {
        String server = " --timeout 60 --server 127.0.0.1:" + starling.port;
        Files.writeString(folder.resolve("town.osm"), RiverTown.xml(""));
        Files.writeString(folder.resolve("cut.osm"), RiverTown.xml("").substring(0, 700));
        starling.run("up --nodes 1 --dir cluster --port " + starling.port);
        assertThat(starling.run("maps put city town.osm" + server)).containsPattern("city +car +\\w{16} .* ready");
        Files.write(
                folder.resolve("unmarked.map"),
                ByteString.copyFrom(Town.ofCars(1).map.file()).toByteArray());
        starling.run("maps put earlier unmarked.map" + server);
        assertThat(starling.run("maps list" + server))
                .containsPattern("city .* ready\\s+earlier .* ready, but built by old rules");
        starling.run("maps delete earlier" + server);
        assertThat(starling.run("maps put city cut.osm" + server, 1)).contains("cut.osm: it is damaged");

        try (var client = StarlingClient.connect(
                ClientOptions.servers("127.0.0.1:" + starling.port).timeout(Duration.ofSeconds(60)))) {
            client.write(Writes.update("across", 1, 13.002, 52.001).build()).join();
            client.write(Writes.update("along", 1, 13.006, 52).build()).join();
            List<Answered> answers = client.queryAll(List.of(
                            Queries.quickest(13.002, 52, 5, "city", 600).build(),
                            Queries.quickest(13.002, 52, 5, "none", 600).build(),
                            Queries.nearest(13.002, 52, 5).build()))
                    .join();
            assertThat(answers.get(0).getAnswer().getMembersList())
                    .extracting(Member::getId)
                    .containsExactly("along", "across");
            assertThat(answers.get(1).getError()).contains("there is no map 'none'");
            assertThat(answers.get(2).getAnswer().getMembersList())
                    .extracting(Member::getId)
                    .containsExactly("across", "along");
            assertThat(client.query(Queries.quickest(14, 52, 5, "city", 600).build())
                            .join()
                            .getOffRoad())
                    .isTrue();
        }
        assertThat(starling.run("query --nearest 13.002,52 --road city --max-seconds 600" + server))
                .contains("\"roadSeconds\":");
        assertThat(query(QUERY))
                .containsPattern("^200 .*\"map\":\"\\w{16}\".*\"along\".*\"roadMeters\":273\\.8.*\"across\"");
        assertThat(query(QUERY.replace("13.002", "14"))).contains("\"offRoad\":true,\"objects\":[]");
        assertThat(query(QUERY.replace("city", "none"))).startsWith("400");
        assertThat(query(QUERY.replace("}}}", "}},'aheadSeconds':5}"))).startsWith("400");

        starling.run("maps build town.osm foot.map --profile foot");
        assertThat(call("PUT", "/v1/maps/city", Files.readAllBytes(folder.resolve("town.osm"))))
                .startsWith("400")
                .contains("maps build");

        watchWhileTheMapIsReplacedAndDeleted(server);
        assertThat(call("DELETE", "/v1/maps/city", new byte[0])).startsWith("404");
        assertThat(starling.run("restore saved" + server)).contains("starling maps put city FILE --profile foot");
    }

    private void watchWhileTheMapIsReplacedAndDeleted(String server) throws Exception {
        BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
        var listener = new WatchListener() {
            @Override
            public void onResult(StandingQuery query, Changes changes) {
                heard.add(query.result());
            }

            @Override
            public void onError(StandingQuery query, StarlingException error) {
                heard.add(error.getMessage());
            }
        };
        var lines = new LinkedBlockingQueue<String>();
        WebSocket socket = HttpClient.newHttpClient()
                .newWebSocketBuilder()
                .buildAsync(URI.create("ws://127.0.0.1:" + starling.port + "/v1/watch"), new WebSocket.Listener() {
                    @Override
                    public CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
                        text.toString()
                                .lines()
                                .filter(line -> line.contains("\"rider\"") && !line.contains("progress"))
                                .forEach(lines::add);
                        return WebSocket.Listener.super.onText(from, text, last);
                    }
                })
                .join();
        socket.sendText(("{'op':'watch','query':'rider'," + QUERY.substring(1)).replace('\'', '"'), true)
                .join();
        try (var client = StarlingClient.connect(ClientOptions.servers("127.0.0.1:" + starling.port))) {
            client.watch("rider", Queries.quickest(13.002, 52, 5, "city", 600).build(), listener);
            var first = (QueryResult) next(heard);
            assertThat(first.members()).extracting(Member::getId).containsExactly("along", "across");
            assertThat(next(lines)).contains("accepted");
            assertThat(next(lines))
                    .containsPattern("\"map\":\"" + first.map() + "\".*along.*\"roadMeters\":273\\.8.*across");

            assertThat(call("PUT", "/v1/maps/city", Files.readAllBytes(folder.resolve("foot.map"))))
                    .startsWith("200");
            var second = (QueryResult) next(heard);
            assertThat(second.members().get(0).getRoadSeconds())
                    .isGreaterThan(first.members().get(0).getRoadSeconds());
            assertThat(call("GET", "/v1/maps", new byte[0])).contains("\"profile\":\"foot\"", second.map());
            assertThat(next(lines)).contains(second.map());

            starling.run("backup saved" + server);
            starling.run("maps delete city" + server);
            assertThat(next(heard)).asString().contains("there is no map 'city'");
            assertThat(next(lines)).contains("there is no map 'city'");
        } finally {
            socket.abort();
        }
    }

    private static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
        return Objects.requireNonNull(queue.poll(60, TimeUnit.SECONDS), "nothing came");
    }

    private String query(String json) throws Exception {
        return call("POST", "/v1/query", json.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    private String call(String method, String path, byte[] body) throws Exception {
        var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + starling.port + path))
                .version(HttpClient.Version.HTTP_1_1)
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        HttpResponse<String> response =
                HttpClient.newHttpClient().send(request.build(), HttpResponse.BodyHandlers.ofString());
        return response.statusCode() + " " + response.body();
    }
}

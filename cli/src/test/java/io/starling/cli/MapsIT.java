package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Answered;
import io.starling.api.v1.Member;
import io.starling.cli.maps.RiverTown;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import io.starling.client.Writes;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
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
        assertThat(starling.run("watch --nearest 13.002,52 --road city --max-seconds 600" + server, 1))
                .contains("cannot rank by road");
        assertThat(query(QUERY))
                .containsPattern("^200 .*\"map\":\"\\w{16}\".*\"along\".*\"roadMeters\":273\\.8.*\"across\"");
        assertThat(query(QUERY.replace("13.002", "14"))).contains("\"offRoad\":true,\"objects\":[]");
        assertThat(query(QUERY.replace("city", "none"))).startsWith("400");
        assertThat(query(QUERY.replace("}}}", "}},'aheadSeconds':5}"))).startsWith("400");

        starling.run("maps build town.osm foot.map --profile foot");
        assertThat(call("PUT", "/v1/maps/city", Files.readAllBytes(folder.resolve("town.osm"))))
                .startsWith("400")
                .contains("maps build");
        assertThat(call("PUT", "/v1/maps/city", Files.readAllBytes(folder.resolve("foot.map"))))
                .startsWith("200");
        assertThat(call("GET", "/v1/maps", new byte[0])).contains("\"profile\":\"foot\"");

        starling.run("backup saved" + server);
        starling.run("maps delete city" + server);
        assertThat(call("DELETE", "/v1/maps/city", new byte[0])).startsWith("404");
        assertThat(starling.run("restore saved" + server)).contains("starling maps put city FILE --profile foot");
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

package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The packaged demo, without a browser. */
class DemoIT extends EndToEnd {
    private static final int NODES_AND_SWEEPER = 4;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @Test
    void survivesAKilledNodeAndLeavesNothingBehind() throws Exception {
        Process demo = starling.start("demo --no-browser --port " + starling.port);
        String map = "http://127.0.0.1:" + starling.port;
        List<ProcessHandle> children;
        try {
            awaitOutput(demo, "p99 freshness");
            children = demo.descendants().toList();
            assertThat(call("POST", map + "/demo/kill/0", "https://example.com").statusCode())
                    .isEqualTo(403);
            assertThat(call("GET", map + "/demo/kill/0", map).statusCode()).isEqualTo(405);
            assertThat(call("POST", map + "/demo/kill/3", map).statusCode()).isEqualTo(404);
            String node = "http://127.0.0.1:" + (starling.port + 1);
            assertThat(call("POST", node + "/demo/kill/0", node).statusCode()).isEqualTo(404);
            assertThat(call("GET", map + "/demo/", map).body()).doesNotContain("\"running\":false");

            assertThat(call("POST", map + "/demo/kill/0", map).body()).containsOnlyOnce("\"running\":false");
            Matcher links = Pattern.compile("(?:src|href)=\"([^\"]+)\"")
                    .matcher(call("GET", map + "/", map).body());
            List<String> files = links.results().map(link -> link.group(1)).toList();
            assertThat(files).anyMatch(file -> file.endsWith("leaflet.js"));
            for (String file : files) {
                assertThat(call("GET", map + "/" + file, map).statusCode())
                        .as(file)
                        .isEqualTo(200);
            }
        } finally {
            demo.destroy();
            demo.waitFor();
        }

        assertThat(starling.output()).contains("All was right:");
        assertThat(children).hasSize(NODES_AND_SWEEPER).noneMatch(ProcessHandle::isAlive);
        assertThat(data()).doesNotExist();
    }

    @Test
    void leavesNothingBehindWhenItIsKilled() throws Exception {
        Process demo = starling.start("demo --no-browser --port " + starling.port);
        awaitOutput(demo, "The live map is at");
        List<ProcessHandle> children = demo.descendants().toList();

        demo.destroyForcibly().waitFor();

        while (Files.exists(data())) {
            Thread.sleep(100);
        }
        // An orphan that nobody reaps counts as alive, but has no command line.
        assertThat(children)
                .hasSize(NODES_AND_SWEEPER)
                .noneMatch(child -> child.info().commandLine().orElse("").contains(" node --dir "));
    }

    private void awaitOutput(Process demo, String text) throws Exception {
        while (!starling.output().contains(text)) {
            assertThat(demo.isAlive()).as(starling.output()).isTrue();
            Thread.sleep(100);
        }
    }

    private Path data() throws Exception {
        Matcher data = Pattern.compile("Starting 3 nodes in (.+)").matcher(starling.output());
        assertThat(data.find()).isTrue();
        return Path.of(data.group(1));
    }

    private HttpResponse<String> call(String method, String address, String origin) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(address))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .header("Origin", origin)
                .build();
        return http.send(request, HttpResponse.BodyHandlers.ofString());
    }
}

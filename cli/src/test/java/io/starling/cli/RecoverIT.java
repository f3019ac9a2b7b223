package io.starling.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Mark;
import io.starling.api.v1.MarkField;
import io.starling.api.v1.Member;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.Query;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import io.starling.client.Writes;
import io.starling.cluster.rows.IdBytes;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loses most of a cluster's processes for good, and recovers the rest as an operator does. */
class RecoverIT extends EndToEnd {
    private static final int CARS = 1_000;
    private static final Query ALL = Queries.circle(10, 50, 1000).build();

    private final Map<Integer, Process> nodes = new HashMap<>();

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void theSurvivorsServeWhatTheReportPromisedAndTheOldMajorityStops(int size) throws Exception {
        starling.environment.put("STARLING_NODE_SIZE", "small");
        int lost = size / 2 + 1;
        String server = " --timeout 60 --server " + api(size - 1);
        start(0, size, "");
        String former = find("(?m)^([0-9a-f]+)$", starling.run("init" + server));
        try (var client = connect(size - 1, former)) {
            awaitWhole(client, size);
            report(client, 1);
        }
        assertThat(starling.run("recover" + server, 1)).contains("nothing to recover");
        for (int node = 0; node < lost; node++) {
            nodes.get(node).destroyForcibly().waitFor();
        }

        String feared = starling.run("recover" + server);
        String done = starling.run(
                "recover --cluster-id " + former + " --confirm " + find("--confirm (\\w+)", feared) + server);

        String id = find("new id is (\\w+)", done);
        List<String> kept = IntStream.range(0, CARS)
                .mapToObj(car -> "car-" + car)
                .filter(car -> !find("(?m)^ *" + IdBytes.shard(car.getBytes(UTF_8)) + " +(\\d.*)$", feared)
                        .contains("EVERYTHING"))
                .toList();
        try (var client = connect(size - 1, id)) {
            assertThat(client.query(ALL).join().getMembersList())
                    .extracting(Member::getId)
                    .containsExactlyInAnyOrderElementsOf(kept)
                    .hasSizeGreaterThan(size == 3 ? CARS - 1 : CARS / 2);
            start(0, lost, " --cluster-id " + former);
            boolean isSole = size - lost == 1;
            if (!isSole) {
                report(client, 2);
            }
            for (int node = 0; node < lost; node++) {
                assertThat(nodes.get(node).waitFor()).isEqualTo(70);
                Files.move(folder.resolve("n" + node), folder.resolve("kept" + node));
            }
            assertThat(starling.output()).contains("was recovered without it, as cluster " + id);
            assertThat(starling.run("status --server " + api(size - 1) + " --cluster-id " + former, 1))
                    .contains(id);

            nodes.get(size - 1).destroyForcibly().waitFor();
            start(size - 1, size, " --cluster-id " + former);
            start(0, lost, " --cluster-id " + id);
            if (isSole) {
                report(client, 2);
            }
            awaitWhole(client, size);
        }
        try (var client = connect(0, id)) {
            assertThat(client.query(ALL).join().getMembersList()).hasSize(CARS).allMatch(car -> car.getSeq() == 2);
        }
    }

    @Test
    void aRestoreRepeatsTheChangesOfMarksThatTheSurvivorMissed() throws Exception {
        starling.environment.put("STARLING_NODE_SIZE", "small");
        String server = " --timeout 60 --server " + api(2);
        start(0, 3, "");
        try (var client = connect(0, find("(?m)^([0-9a-f]+)$", starling.run("init" + server)))) {
            awaitWhole(client, 3);
            mark(
                    client,
                    Mark.newBuilder().addAdd("banned").putSetFields("score", 1).setKey("1"));
            report(client, 1);
            awaitWhole(client, 3);
            nodes.get(2).destroyForcibly().waitFor();
            mark(
                    client,
                    Mark.newBuilder().addDrop("banned").putSetFields("score", 2).setKey("2"));
        }
        starling.run("backup fleet.backup --timeout 60 --server " + api(0));
        nodes.get(0).destroyForcibly().waitFor();
        nodes.get(1).destroyForcibly().waitFor();
        start(2, 3, "");
        String plan = find("--confirm (\\w+)", starling.run("recover" + server));
        String id = find("new id is (\\w+)", starling.run("recover --confirm " + plan + server));

        assertThat(starling.run("status" + server, 3)).contains("takes no write until a second");
        Files.move(folder.resolve("n0"), folder.resolve("kept0"));
        start(0, 1, " --cluster-id " + id);

        starling.run("restore fleet.backup" + server);

        try (var client = connect(2, id)) {
            StoredObject car = client.get("car-0").join().getObject();
            assertThat(car.getMarksList()).isEmpty();
            assertThat(car.getMarkFieldsList()).extracting(MarkField::getValue).containsExactly(2.0);
        }
    }

    private static void mark(StarlingClient client, Mark.Builder mark) {
        Write write = Write.newBuilder()
                .setOp(Write.Op.MARK)
                .setId("car-0")
                .setMark(mark)
                .build();
        assertThat(client.write(write).join().isApplied()).isTrue();
    }

    private void start(int from, int to, String flags) throws IOException {
        for (int node = from; node < to; node++) {
            nodes.put(
                    node,
                    starling.start("node --dir n" + node + " --machine m" + node + " --hosts 1 --name " + name(node)
                            + " --api " + api(node) + " --seeds " + String.join(",", name(0), name(1), name(2))
                            + flags));
        }
    }

    private StarlingClient connect(int node, String cluster) {
        return StarlingClient.connect(ClientOptions.servers(api(node))
                .clusterId(cluster)
                .timeout(Duration.ofMinutes(2))
                .retryFor(Duration.ofMinutes(2)));
    }

    private static void awaitWhole(StarlingClient client, int size) throws InterruptedException {
        ClusterStatus status;
        do {
            Thread.sleep(200);
            status = client.status().join();
        } while (status.getNodesList().stream().filter(NodeStatus::getCaughtUp).count() < size
                || !status.getUnsettled().isEmpty());
    }

    private static void report(StarlingClient client, int seq) {
        assertThat(IntStream.range(0, CARS)
                        .mapToObj(car -> client.write(
                                Writes.update("car-" + car, seq, 10, 50).build()))
                        .toList())
                .allMatch(result -> result.join().isApplied());
    }

    private static String find(String pattern, String text) {
        Matcher found = Pattern.compile(pattern).matcher(text);
        assertThat(found.find()).as(text).isTrue();
        return found.group(1);
    }

    private String api(int node) {
        return "127.0.0.1:" + (starling.port + node);
    }

    private String name(int node) {
        return api(node + 8);
    }
}

package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Tags;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import io.starling.client.Writes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Several spaces with the same ids, through the commands and the Java client. */
class SpacesIT extends EndToEnd {
    private static final List<String> SPACES = List.of("default", "couriers", "rides");

    @Test
    void spacesKeepTheirPromisesAndABackupBringsThemAllBack() throws Exception {
        String server = " --timeout 60 --server 127.0.0.1:" + starling.port;
        starling.run("up --nodes 1 --dir cluster --port " + starling.port);
        starling.run("spaces put couriers" + server);
        assertThat(starling.run("spaces put rides --max-ids 5000" + server)).contains("0 of 5,000");
        SPACES.forEach(this::fill);
        assertThat(starling.run("get 42 --space none" + server, 1)).contains("there is no space 'none'");
        assertThat(starling.run("backup all" + server)).contains("Saved 900 objects");
        assertThat(starling.run("backup one --space rides" + server)).contains("Saved 300 objects");
        assertThat(starling.verify("--seconds 3 --spaces " + String.join(",", SPACES) + server))
                .contains("In the space rides");

        starling.run("spaces delete rides" + server);
        starling.run("spaces delete couriers" + server);
        starling.run("spaces delete couriers" + server, 1);
        assertThat(starling.run("restore one" + server, 1)).contains("there is no space 'rides'");
        assertThat(starling.run("restore all" + server))
                .contains("Restored rides: 300 applied", "Restored couriers: 300 applied");
        starling.run("restore one" + server);
        starling.run("spaces put copy" + server);
        starling.run("restore one --space copy" + server);

        assertThat(starling.run("spaces list" + server)).containsPattern("rides +300 of 5,000");
        for (String space : List.of("default", "couriers", "rides", "copy")) {
            try (var client = connect(space)) {
                assertThat(client.fences().members("rank").join().getMembersList())
                        .hasSize(300)
                        .allMatch(each -> each.getMember().getTags(0).equals(space.replace("copy", "rides")));
            }
        }
    }

    private void fill(String space) {
        try (var client = connect(space)) {
            var rank = Fence.newBuilder()
                    .setName("rank")
                    .setVersion(1)
                    .setChannel("taxis")
                    .setCircle(Queries.circle(10, 50, 50).getCircle());
            client.fences()
                    .change(List.of(FenceOp.newBuilder().setPut(rank).build()))
                    .join();
            IntStream.range(0, 300)
                    .mapToObj(id -> client.write(Writes.update("" + id, 1, 10, 50)
                            .setTags(Tags.newBuilder().addValues(space))
                            .build()))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private StarlingClient connect(String space) {
        return StarlingClient.connect(ClientOptions.servers("127.0.0.1:" + starling.port)
                .space(space)
                .live(false)
                .timeout(Duration.ofMinutes(1)));
    }
}

package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.starling.api.v1.Forwarder;
import io.starling.client.ClientOptions;
import io.starling.client.StarlingClient;
import io.starling.client.Writes;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Where forwarders begin, and which place each keeps. */
class ForwardIT extends EndToEnd {
    private final Semaphore posts = new Semaphore(0);
    private volatile int status = 200;
    private HttpServer hook;
    private StarlingClient client;
    private String forward;

    @BeforeEach
    void startANodeAndAWebhook() throws Exception {
        String server = "127.0.0.1:" + starling.port;
        starling.run("up --nodes 1 --dir cluster --port " + starling.port);
        Files.writeString(folder.resolve("zones"), """
                {"type":"FeatureCollection","features":[
                {"type":"Feature","id":"rank","geometry":{"coordinates":[10,50],"type":"Point"}}]}
                """);
        starling.run("fences load zones --channel taxis --meters 50 --timeout 60 --server " + server);
        client = StarlingClient.connect(ClientOptions.servers(server).timeout(Duration.ofMinutes(1)));
        hook = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        hook.createContext("/", post -> {
            post.getRequestBody().readAllBytes();
            post.sendResponseHeaders(status, -1);
            post.close();
            posts.release();
        });
        hook.start();
        forward = "forward --channel taxis --timeout 60 --server %s --webhook http://127.0.0.1:%d"
                .formatted(server, hook.getAddress().getPort());
    }

    @AfterEach
    void stopThem() {
        client.close();
        hook.stop(0);
    }

    @Test
    void itsPlaceIsSavedBeforeItsFirstPost() throws Exception {
        arrive("first");
        status = 503;
        Process running = starling.start(forward);
        posts.acquire();
        running.destroyForcibly().waitFor();

        assertThat(client.fences().forwarders().join())
                .extracting(Forwarder::getCursor)
                .hasSize(1)
                .doesNotContain("");
        status = 200;
        assertThat(starling.run(forward + " --until-caught-up")).contains("Delivered 1 events");
    }

    @Test
    void oneThatBeganNowAndWasKilledAtOnceGoesOnFromThere() throws Exception {
        arrive("earlier");
        status = 503;
        Process running = starling.start(forward + " --from now");
        while (!starling.output().contains("Forwarding as")) {
            assertThat(running.isAlive()).as(starling.output()).isTrue();
            Thread.sleep(1);
        }
        running.destroyForcibly().waitFor();
        arrive("later");
        status = 200;

        assertThat(starling.run(forward + " --until-caught-up")).contains("Delivered 1 events");
    }

    @Test
    void twoAccountsAtOneAddressEachGetEverything() throws Exception {
        arrive("first");

        for (String key : List.of("Aa", "BB")) {
            assertThat(starling.run(forward + " --until-caught-up --header X-Key:" + key))
                    .contains("Delivered 1 events");
        }
        assertThat(posts.availablePermits()).isEqualTo(2);
    }

    @Test
    void soDoTwoAddressesWithOneHashCode() throws Exception {
        arrive("first");

        for (String path : List.of("/an", "/c0")) {
            assertThat(starling.run(forward + path + " --until-caught-up")).contains("Delivered 1 events");
        }
    }

    @Test
    void aPlaceThatAnEarlierReleaseHasSavedGoesToOneForwarder() throws Exception {
        arrive("first");
        starling.run(forward + "/an --until-caught-up --name " + formerName());
        arrive("second");

        assertThat(starling.run(forward + "/an --until-caught-up")).contains("Delivered 1 events");
        assertThat(starling.run(forward + "/c0 --until-caught-up")).contains("Delivered 2 events");
        assertThat(starling.run(forward + "/an --until-caught-up")).contains("Delivered 0 events");
    }

    @Test
    void aNewTargetLeavesThatPlaceToItsOwnerWhoStillRuns() throws Exception {
        arrive("first");
        starling.run(forward + "/an --until-caught-up --name " + formerName());
        Process owner = starling.start(forward + "/an --name " + formerName());
        arrive("second");
        posts.acquire(2);

        assertThat(starling.run(forward + "/c0 --until-caught-up")).contains("Delivered 2 events");

        owner.destroy();
        owner.waitFor();
        assertThat(starling.run(forward + "/an --until-caught-up")).contains("Delivered 0 events");
    }

    @Test
    @ExpectedToFail(
            value = "A place of 0.8.0 does not say which of the targets with its name it belongs to",
            withExceptions = AssertionError.class)
    void orWhoIsStopped() throws Exception {
        arrive("first");
        starling.run(forward + "/an --until-caught-up --name " + formerName());

        assertThat(starling.run(forward + "/c0 --until-caught-up")).contains("Delivered 1 events");
    }

    @Test
    void itStopsWhenAnotherClusterHasTakenThePlaceOfItsOwn() throws Exception {
        arrive("first");
        Process running = starling.start(forward.replace("--timeout 60", "--timeout 10"));
        posts.acquire();

        starling.run("down --dir cluster");
        starling.run("up --nodes 1 --dir other --port " + starling.port);

        assertThat(running.waitFor(2, TimeUnit.MINUTES)).as(starling.output()).isTrue();
        assertThat(running.exitValue()).isEqualTo(1);
    }

    /** What 0.8.0 called the forwarders to both /an and /c0. */
    private String formerName() {
        String url = forward.substring(forward.indexOf("http://")) + "/an";
        return "taxis-webhook-%08x".formatted(("taxis " + url).hashCode());
    }

    private void arrive(String id) {
        client.write(Writes.update(id, 1, 10, 50).build()).join();
    }
}

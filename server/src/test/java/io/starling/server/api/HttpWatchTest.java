package io.starling.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.PackedResults;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.cluster.port.QueryPort;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How frames become lines. The test plays the gateway. */
@Timeout(Served.PATIENCE_SECONDS)
class HttpWatchTest {
    private static final String CIRCLE =
            "{\"op\":\"watch\",\"query\":\"q\",\"circle\":{\"lon\":0,\"lat\":0,\"meters\":9}";

    private final ScriptedPorts cluster = new ScriptedPorts();
    private Served served;
    private Served.Watcher reader;
    private QueryPort.Subscriber gateway;
    private long snapshot;
    private String parameters = "";

    @AfterEach
    void stop() throws Exception {
        reader.close();
        served.close();
    }

    /** Returns what the gateway was asked. */
    private WatchOp open(String options) throws Exception {
        served = new Served(cluster.ports(), Access.open(), null, 8 << 20, 10);
        reader = served.watch(parameters, CIRCLE + options + "}");
        gateway = cluster.subscribers.take();
        WatchOp op = cluster.watchRequests.take().getOps(0);
        gateway.frame(WatchFrame.newBuilder()
                .addReceipts(Receipt.newBuilder().setName("q").setNumber(3))
                .build()
                .toByteString());
        assertThat(reader.line()).isEqualTo("{\"query\":\"q\",\"accepted\":true}");
        return op;
    }

    private static Member member(int key, String id, int lonE7) {
        return Member.newBuilder().setKey(key).setId(id).setLonE7(lonE7).build();
    }

    private static Change.Builder reset(Member... members) {
        return Change.newBuilder().setReset(true).addAllEntered(List.of(members));
    }

    private void send(Change.Builder change, boolean more) {
        gateway.frame(PackedResults.pack(WatchFrame.newBuilder()
                        .addResults(Result.newBuilder()
                                .setNumber(3)
                                .setChange(change)
                                .setMore(more))
                        .setSnapshot(++snapshot)
                        .setProgress(Progress.newBuilder().setSnapshot(snapshot)))
                .toByteString());
    }

    private String progress(Progress.Builder progress) throws Exception {
        gateway.frame(WatchFrame.newBuilder().setProgress(progress).build().toByteString());
        return reader.line();
    }

    @Test
    void aWholeResultIsSentOnlyForNewMembersButShowsPresentPositions() throws Exception {
        assertThat(open("").getWatch().getMoves()).isTrue();
        send(reset(member(1, "a", 1)), false);
        assertThat(reader.news()).contains("\"snapshot\":1,", "\"id\":\"a\"");
        assertThat(reader.line()).startsWith("{\"progress\":1,");
        send(Change.newBuilder().addMoved(member(1, "", 5)), false);
        assertThat(reader.line()).startsWith("{\"progress\":2,");
        send(Change.newBuilder().addEntered(member(2, "b", 2)), false);
        assertThat(reader.line())
                .contains("\"snapshot\":3,", "\"id\":\"a\",\"seq\":0,\"lon\":0.0000005", "\"id\":\"b\"");
    }

    @Test
    void changesAreExactAcrossAResetInPiecesWithNewKeys() throws Exception {
        open(",\"changes\":true,\"moves\":true");
        send(reset(member(1, "stays", 1), member(2, "moves", 1), member(3, "leaves", 1)), false);
        assertThat(reader.news()).contains("objects");
        send(reset(member(3, "stays", 1), member(1, "enters", 1)), true);
        send(Change.newBuilder().addEntered(member(7, "moves", 2)), false);
        assertThat(reader.news())
                .containsSubsequence(
                        "\"snapshot\":3", "\"entered\":[{\"id\":\"enters\"", "\"moved\":[{\"id\":\"moves\"")
                .endsWith("\"left\":[\"leaves\"]}")
                .doesNotContain("stays");
    }

    @Test
    void newTagsAndMarksAreNewsOfAMemberThatStandsStill() throws Exception {
        open(",\"changes\":true,\"moves\":true");
        Member.Builder parked = member(1, "", 1).toBuilder().addTags("free");
        send(reset(parked.clone().setId("a").build()), false);
        assertThat(reader.news()).contains("\"tags\":[\"free\"]");
        send(Change.newBuilder().addMoved(parked.setSeq(2)), false);
        send(Change.newBuilder().addMoved(parked.clearTags().addMarks("free")), false);
        assertThat(reader.news()).contains("\"snapshot\":3,", "\"tags\":[],\"marks\":[\"free\"]");
        send(Change.newBuilder().addMoved(parked.addTags("van")), false);
        assertThat(reader.news()).contains("\"tags\":[\"van\"]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"?reports=true", "?reports=%74rue&"})
    void soIsEachOfItsReportsToAStreamThatAsksForThose(String asked) throws Exception {
        parameters = asked;
        open(",\"changes\":true,\"moves\":true");
        Member.Builder parked = member(1, "", 1).toBuilder();
        send(reset(parked.clone().setId("a").build()), false);
        assertThat(reader.news()).contains("\"snapshot\":1,");
        assertThat(reader.line()).startsWith("{\"progress\":1,");
        send(reset(parked.clone().setId("a").build()), false);
        assertThat(reader.line()).startsWith("{\"progress\":2,");
        send(Change.newBuilder().addMoved(parked.setSeq(2)), false);
        assertThat(reader.line()).contains("\"snapshot\":3,", "\"seq\":2,");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Content-Length: 47\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\n2f\r\n"})
    void aLaterRequestWaitsForTheOpeningBodyUnlessThatIsKeptOpen(String framing) throws Exception {
        open("");
        try (Socket socket = served.connect()) {
            socket.getOutputStream().write(("POST /v1/watch HTTP/1.1\r\n" + framing).getBytes(UTF_8));
            String first = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
                    .lines()
                    .filter(line -> line.contains("{\"stream\""))
                    .findFirst()
                    .orElseThrow();
            var later = new FutureTask<>(() ->
                    served.post("/v1/watch/" + first.split("\"", -1)[3], "{\"op\":\"unwatch\",\"query\":\"later\"}"));
            new Thread(later).start();
            boolean keptOpen = framing.contains("chunked");
            if (keptOpen) {
                later.get();
            } else {
                Thread.sleep(700);
            }
            socket.getOutputStream().write("{\"op\":\"unwatch\",\"query\":\"opening\"}            \n".getBytes(UTF_8));
            assertThat(cluster.watchRequests.take().getOps(0).getUnwatch()).isEqualTo(keptOpen ? "later" : "opening");
            assertThat(cluster.watchRequests.take().getOps(0).getUnwatch()).isEqualTo(keptOpen ? "opening" : "later");
        }
    }

    @Test
    void progressNamesLateQueriesAndEchoesAnyToken() throws Exception {
        open("");
        reader.send("{\"op\":\"ping\",\"token\":0}\n{\"op\":\"ping\",\"token\":41}");
        long first = cluster.watchRequests.take().getOps(0).getPing();
        assertThat(progress(Progress.newBuilder().addExcept(3)))
                .isEqualTo("{\"progress\":0,\"stale\":false,\"except\":[\"q\"]}");
        assertThat(progress(Progress.newBuilder().setPong(first))).endsWith("\"pong\":0}");
        assertThat(progress(Progress.newBuilder().setPong(first + 1))).endsWith("\"pong\":41}");
    }

    @Test
    void aDroppedQueryFallsSilentAndBadLinesFailAlone() throws Exception {
        open("");
        reader.send(
                "{\"op\":\"unwatch\",\"query\":\"q\"}\n{\"op\":\"watch\",\"fliter\":{},\"query\":\"r\",\"version\":2}\n");
        send(reset(member(1, "a", 1)), false);
        assertThat(reader.line()).startsWith("{\"query\":\"r\",\"version\":2,\"error\":\"unknown field 'fliter'");
        assertThat(reader.line()).startsWith("{\"progress\"");
        assertThat(served.post("/v1/watch/guess", "").statusCode()).isEqualTo(404);
    }

    @Test
    void progressNeverOvertakesALargeResultOrLandsInsideIt() throws Exception {
        open(",\"moves\":true");
        send(
                reset(IntStream.range(0, 700)
                        .mapToObj(i -> member(i, "car-" + i, 0))
                        .toArray(Member[]::new)),
                false);
        reader.news();
        var sending = new FutureTask<>(() -> {
            for (int step = 1; step <= 300; step++) {
                send(Change.newBuilder().addMoved(member(0, "", step)), false);
                for (long end = System.nanoTime() + 1_000_000; System.nanoTime() < end; ) {
                    gateway.frame(WatchFrame.newBuilder()
                            .setProgress(Progress.newBuilder().setSnapshot(snapshot))
                            .build()
                            .toByteString());
                }
            }
            return null;
        });
        new Thread(sending).start();
        for (long told = 1; told < 301; ) {
            String line = reader.line();
            long at = Long.parseLong(line.split("(snapshot|progress)\":|,\"stale", 3)[1]);
            if (line.startsWith("{\"progress")) {
                assertThat(at).isEqualTo(told);
            } else {
                assertThat(line).doesNotContain("progress").endsWith("}]}");
                told = at;
            }
        }
        sending.get();
    }

    @Test
    void aSlowReaderGetsTheNewestStateAndHoldsUpNobody() throws Exception {
        open(",\"moves\":true");
        send(
                reset(IntStream.range(0, 2_000)
                        .mapToObj(i -> member(i, "car-" + i, 0))
                        .toArray(Member[]::new)),
                false);
        for (int step = 1; step <= 500; step++) {
            send(Change.newBuilder().addMoved(member(0, "", step)), false);
            assertThat(served.get("/readyz").statusCode()).isEqualTo(200);
        }
        assertThat(gateway.backlogBytes()).isPositive();
        int lines = 1;
        while (!reader.news().contains("\"snapshot\":501,")) {
            lines++;
        }
        assertThat(lines).isLessThan(100);
    }

    @Test
    void resultsOverTheBudgetEndTheStreamWithTheLimit() throws Exception {
        open("");
        send(
                reset(IntStream.range(0, 100_000)
                        .mapToObj(i -> member(i, "car-" + i, 0))
                        .toArray(Member[]::new)),
                false);
        assertThat(reader.news()).startsWith("{\"error\":").contains("limit of 8388608 bytes");
        assertThat(reader.line()).isNull();
        cluster.streamClosed.await();
    }

    @Test
    void aReaderThatStandsStillIsCalledSlowAndGivesWayToOneThatKeepsUp() throws Exception {
        open(",\"moves\":true");
        QueryPort.Subscriber stuck = gateway;
        Member[] members = IntStream.range(0, 25_000)
                .mapToObj(i -> member(i, "car-" + i, 0))
                .toArray(Member[]::new);
        send(reset(members), false);
        for (int step = 1; stuck.backlogBytes() < 1L << 40; step++) {
            send(Change.newBuilder().addMoved(member(0, "", step)), false);
            Thread.sleep(20);
            cluster.nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(200));
        }
        try (var unread = reader) {
            reader = served.watch(CIRCLE + "}");
            gateway = cluster.subscribers.take();
            cluster.watchRequests.take();
            gateway.frame(WatchFrame.newBuilder()
                    .addReceipts(Receipt.newBuilder().setName("q").setNumber(3))
                    .build()
                    .toByteString());
            assertThat(reader.line()).contains("accepted");
            cluster.nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
            send(reset(members), false);
            assertThat(reader.news()).contains("\"car-24999\"");
            cluster.streamClosed.await();
            assertThatThrownBy(() -> {
                        while (unread.line() != null) {}
                    })
                    .isInstanceOf(IOException.class);
            assertThat(served.metrics.text()).contains("starling_callers_evicted_total 1.0");
        }
    }

    @Test
    void hangingUpDropsTheQueries() throws Exception {
        open("");
        reader.close();
        while (cluster.streamClosed.getCount() > 0) {
            send(reset(), false);
            Thread.sleep(10);
        }
        assertThat(reader.send("").statusCode()).isEqualTo(404);
    }
}

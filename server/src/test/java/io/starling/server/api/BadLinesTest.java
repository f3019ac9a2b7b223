package io.starling.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.starling.server.api.guard.Workers;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(Served.PATIENCE_SECONDS)
class BadLinesTest {
    private static final String REPORT = "{\"op\":\"update\",\"id\":\"car\",\"seq\":1,\"lon\":13,\"lat\":52}\n";
    private static final String BAD = "x\n".repeat(256);
    private static final String REFUSAL = "bodies with many invalid lines";

    private final ScriptedPorts cluster = new ScriptedPorts();
    private final CountDownLatch resume = new CountDownLatch(1);

    /** Each of the first bodies stands still in its turn, when it hands over its one good line. */
    @ParameterizedTest
    @ValueSource(strings = {"/v1/write", "/v1/queries"})
    void onlyAFewBodiesWithManyAreReadAtOnce(String path) throws Exception {
        try (var served = new Served(cluster.ports());
                var closer = Closer.create()) {
            closer.register(resume::countDown);
            var stopped = new Semaphore(0);
            cluster.onWrite = (seq, arrival) -> {
                stopped.release();
                Uninterruptibles.awaitUninterruptibly(resume);
            };
            List<Socket> first = new ArrayList<>();
            for (int i = 0; i < Workers.BAD_BODIES; i++) {
                first.add(closer.register(served.connect()));
                String request = Served.rawPost("/v1/write?live=false", BAD + REPORT + BAD);
                first.get(i).getOutputStream().write(request.getBytes(UTF_8));
                stopped.acquire();
            }
            cluster.onWrite = (seq, arrival) -> {};

            assertThat(served.raw(Served.rawPost(path, BAD))).contains(REFUSAL);
            assertThat(served.raw(Served.rawPost("/v1/write", "x\n" + REPORT))).contains("invalid", "applied");

            resume.countDown();
            for (Socket socket : first) {
                assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                        .doesNotContain(REFUSAL);
            }
            assertThat(served.raw(Served.rawPost(path, BAD)))
                    .contains("bad JSON")
                    .doesNotContain(REFUSAL);
        }
    }
}

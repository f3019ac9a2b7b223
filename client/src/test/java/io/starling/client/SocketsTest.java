package io.starling.client;

import static io.starling.client.ScriptedGateway.reply;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.starling.api.Bytes;
import io.starling.api.Cursor;
import io.starling.api.rows.Columns;
import io.starling.api.rows.Legend;
import io.starling.api.rows.RunReader;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real threads and sockets. What is asserted here holds whichever way their races end. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SocketsTest {
    private final ScriptedGateway first = ScriptedGateway.onLoopback();
    private final ScriptedGateway second = ScriptedGateway.onLoopback();

    @AfterEach
    void closeGateways() {
        first.close();
        second.close();
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void appliesEachObjectsWritesInOrderThroughRefusalsAndBrokenStreams(long seed) {
        var ledger = new FlakyLedger(new Random(seed));
        for (ScriptedGateway gateway : List.of(first, second)) {
            gateway.status = ScriptedGateway.cluster("c", first.node(), second.node());
            gateway.onWrite = ledger::write;
        }
        var client = StarlingClient.connect(ClientOptions.servers(first.address)
                .retryFor(Duration.ofMinutes(5))
                .maxPendingBytes(400_000));
        var settled = new AtomicInteger();

        for (long seq = 1; seq <= 200; seq++) {
            List<Write> writes = new ArrayList<>();
            for (int object = 0; object < 100; object++) {
                writes.add(Writes.update("car-" + object, seq, 0, 0).build());
            }
            client.write(writes, results -> settled.addAndGet(results.size()));
        }
        client.close();

        assertThat(settled).hasValue(20_000);
        List<Long> inOrder = LongStream.rangeClosed(1, 200).boxed().toList();
        assertThat(ledger.applied)
                .hasSize(100)
                .allSatisfy((id, seqs) -> assertThat(seqs).isEqualTo(inOrder));
    }

    @Test
    void callersOnSeveralThreadsEachGetTheirOwnRowsThrough() throws InterruptedException {
        Set<String> received = ConcurrentHashMap.newKeySet();
        first.packing = WriteRows.PACKING;
        first.onWrite = (request, replies) -> {
            Cursor in = new Cursor().open(Bytes.of(request.getPacked()));
            var rows = new Sheet();
            new RunReader(WriteRows.MOST_ROWS, 1 << 20).read(Legend.read(in, WriteRows.COLUMNS), in, rows);
            for (int row = 0; row < rows.rows(); row++) {
                received.add(WriteRows.text(rows, Columns.ID, row).toStringUtf8());
            }
            replies.onNext(WriteReply.newBuilder()
                    .setNumber(request.getNumber())
                    .setAllAppliedAt(1)
                    .build());
        };
        var client = StarlingClient.connect(
                ClientOptions.servers(first.address).pinned(true).maxPendingBytes(1 << 20));
        List<Thread> callers = new ArrayList<>();
        for (String fleet : List.of("ant", "bus", "car", "van")) {
            callers.add(new Thread(() -> {
                var writes = new WriteBuffer();
                for (int object = 1; object <= 30_000; object++) {
                    writes.update(fleet + object, 1, 0, 0);
                    if (object % 600 == 0) {
                        client.write(writes, results -> {});
                        writes.clear();
                    }
                }
            }));
        }

        callers.forEach(Thread::start);
        for (Thread caller : callers) {
            caller.join();
        }
        client.close();

        assertThat(received.size()).isEqualTo(120_000);
    }

    /** Refuses some objects of a request, and loses some replies after applying the writes. */
    private static final class FlakyLedger {
        final Map<String, List<Long>> applied = new HashMap<>();
        private final Random random;

        FlakyLedger(Random random) {
            this.random = random;
        }

        synchronized void write(WriteRequest request, StreamObserver<WriteReply> replies) {
            var reply = reply(request, Outcome.REFUSED).toBuilder();
            int refusedShard = random.nextInt(16);
            for (int index = 0; index < request.getWritesCount(); index++) {
                Write write = request.getWrites(index);
                if (Math.floorMod(write.getId().hashCode(), 4) != refusedShard) {
                    List<Long> seqs = applied.computeIfAbsent(write.getId(), id -> new ArrayList<>());
                    if (!seqs.contains(write.getSeq())) {
                        seqs.add(write.getSeq());
                    }
                    reply.setOutcomes(index, Outcome.APPLIED);
                }
            }
            if (random.nextInt(12) == 0) {
                replies.onError(Status.UNAVAILABLE.asException());
            } else {
                replies.onNext(reply.build());
            }
        }
    }
}

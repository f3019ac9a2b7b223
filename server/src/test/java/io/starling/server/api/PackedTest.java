package io.starling.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.CallOptions;
import io.grpc.stub.ClientCalls;
import io.starling.api.v1.GetRequest;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.model.Limits;
import java.util.Collections;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** gRPC messages that are much work for few bytes. */
@Timeout(Served.PATIENCE_SECONDS)
class PackedTest {
    private final ScriptedPorts cluster = new ScriptedPorts();

    /** Only its unpacking shows that it is too large, and the one worker for that is busy. */
    @Test
    void aLargeMessageIsNotUnpackedOnTheLoop() throws Exception {
        var busy = new CountDownLatch(1);
        var resume = new CountDownLatch(1);
        cluster.onWatch = () -> {
            busy.countDown();
            Uninterruptibles.awaitUninterruptibly(resume);
        };
        try (var served = new Served(cluster.ports())) {
            var channel = served.grpc();
            var stub = StarlingGrpc.newBlockingV2Stub(channel).withCompression("gzip");
            stub.watch().write(ops(100_000));
            busy.await();

            var answer = ClientCalls.futureUnaryCall(
                    channel.newCall(StarlingGrpc.getGetMethod(), CallOptions.DEFAULT.withCompression("gzip")),
                    lookup(Limits.MESSAGE_BYTES));
            // The first may overtake it on the wire.
            for (int i = 0; i < 3; i++) {
                stub.get(lookup(1));
            }

            assertThat(answer).isNotDone();
            resume.countDown();
            assertThatThrownBy(answer::get).hasMessageContainingAll("RESOURCE_EXHAUSTED", "" + Limits.MESSAGE_BYTES);
        } finally {
            resume.countDown();
        }
    }

    /** All are in one read, and each alone would be taken on the loop. */
    @Test
    void theLoopTakesOnlySomeOfManyMessagesOfOneRead() throws Exception {
        var threads = new LinkedBlockingQueue<String>();
        cluster.onWatch = () -> threads.add(Thread.currentThread().getName());
        try (var served = new Served(cluster.ports());
                var caller = new RawGrpc(served)) {
            for (int i = 0; i < 12; i++) {
                caller.callPacked("Watch", ops(25_000));
            }

            caller.flush();

            int onLoop = 0;
            for (int i = 0; i < 12; i++) {
                onLoop += threads.take().startsWith("public") ? 1 : 0;
            }
            assertThat(onLoop).isBetween(1, 6);
        }
    }

    private static GetRequest lookup(int idBytes) {
        return GetRequest.newBuilder().setId("x".repeat(idBytes)).build();
    }

    /** Each takes two bytes. */
    private static WatchRequest ops(int count) {
        return WatchRequest.newBuilder()
                .addAllOps(Collections.nCopies(count, WatchOp.getDefaultInstance()))
                .build();
    }
}

package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.starling.api.v1.MapInfo;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gateway takes each file, and answers only when it is told to. */
class MapUploadTest extends TwoGateways {
    private StarlingClient client;

    @Test
    void closingTheClientEndsIt() {
        var put = put();
        assertThat(first.uploaded).hasSize(10);

        client.close();

        assertThat(put).isDone();
        assertThatThrownBy(put::join).hasMessageContaining("The client is closed");
        assertThat(first.uploads).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void throughABalancerOneThatStandsStillGetsAnotherBesideIt(int answering) {
        first.status = ScriptedGateway.cluster("c", second.node(), second.node().setApi("third.invalid:7000"));
        var put = put();
        time.advance(25_000);
        assertThat(first.uploads).hasSize(2);

        var replies = first.uploads.remove(answering);
        replies.onNext(MapInfo.getDefaultInstance());
        replies.onCompleted();
        time.settle();

        assertThat(put).isCompleted();
        assertThat(first.uploads).isEmpty();
    }

    @Test
    void aNodeThatAnswersMayTakeAnyTime() {
        var put = put();
        time.advance(100_000);

        assertThat(first.uploads).hasSize(1);
        assertThat(put).isNotDone();
    }

    @Test
    void itFailsAfterFourAttempts() {
        var put = put();
        for (int attempt = 0; attempt < 4; attempt++) {
            assertThat(put).isNotDone();
            first.uploads.remove(0).onError(Status.UNAVAILABLE.asException());
            time.advance(1500);
        }

        assertThat(put).isCompletedExceptionally();
    }

    private CompletableFuture<MapInfo> put() {
        client = connect(options(first).pinned(true));
        var put = client.maps().put("moscow", ByteBuffer.allocate(10));
        time.advance(100);
        return put;
    }
}

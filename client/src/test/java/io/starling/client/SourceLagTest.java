package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.Watermark;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A source with a steady lag of 100 ms, and gateways whose snapshots are the true time. */
class SourceLagTest extends TwoGateways {
    private static final long START_MICROS = 1_000_000;

    private final Set<StreamObserver<VouchReply>> links = new HashSet<>();
    private final Set<StreamObserver<VouchReply>> frozen = new HashSet<>();
    private long watermarkMicros;

    SourceLagTest() {
        both.forEach(gateway -> gateway.onVouch = (request, replies) -> {
            links.add(replies);
            if (!frozen.contains(replies)) {
                Watermark word = request.getWatermarks(0);
                watermarkMicros = Math.max(watermarkMicros, word.getSnapshot() + word.getAfterMs() * 1000L);
                replies.onNext(VouchReply.newBuilder().setSnapshot(nowMicros()).build());
            }
        });
    }

    @Test
    void theLossOfOneGatewayDelaysNoWatermark() {
        report(options(first, second));

        first.onVouch = (request, replies) -> {};

        for (int look = 0; look < 100; look++) {
            time.advance(7);
            assertThat(ageMs()).isBetween(100L, 125L);
        }
    }

    @Test
    void watermarksGoRoundAFrozenNodeBehindABalancer() {
        report(options(first).pinned(true));
        assertThat(links).hasSize(1);

        frozen.addAll(links);

        for (int look = 0; look < 1000; look++) {
            time.advance(7);
            assertThat(ageMs()).isBetween(100L, 260L);
        }
        assertThat(links).hasSize(2);
    }

    private void report(ClientOptions options) {
        connect(options).sources().report(() -> List.of(SourceLag.of("bridge", Duration.ofMillis(100))));
        time.advance(1000);
    }

    private long ageMs() {
        return (nowMicros() - watermarkMicros) / 1000;
    }

    private long nowMicros() {
        return START_MICROS + time.nanos() / 1000;
    }
}

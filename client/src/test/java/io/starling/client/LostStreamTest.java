package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Change;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.WatchFrame;
import io.starling.client.ScriptedGateway.Subscriber;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Where the queries of a lost stream go. */
class LostStreamTest extends TwoGateways {
    /** Enough for three streams, and too few to be balanced between them. */
    private static final int QUERIES = 60;

    private long snapshot = 1000;

    @Test
    void anEmptyStreamGetsNoMoreOfThemThanAnother() {
        try (var third = ScriptedGateway.inProcess()) {
            List<ScriptedGateway> all = List.of(first, second, third);
            all.forEach(gateway ->
                    gateway.status = ScriptedGateway.cluster("c", first.node(), second.node(), third.node()));
            StarlingClient client = connect(options(first, second, third).pinned(true));
            for (int i = 0; i < QUERIES; i++) {
                client.watch("rider-" + i, Queries.nearest(13.4, 52.5, 3).build(), (query, changes) -> {});
            }
            pass(both, 4);
            both.forEach(gateway -> answerAll(streamOf(gateway)));
            pass(all, 400); // It was late to speak, and must be trusted again.
            assertThat(streamOf(third).watches).isEmpty();
            boolean firstHasMore =
                    streamOf(first).watches.size() > streamOf(second).watches.size();
            Subscriber lost = streamOf(firstHasMore ? first : second);

            lost.fail("gone");
            pass(all, 1);

            assertThat(lost.watches.size()).isGreaterThanOrEqualTo(QUERIES / 2);
            assertThat(streamOf(third).watches).hasSize(lost.watches.size() / 2);
        }
    }

    private void answerAll(Subscriber stream) {
        var frame = WatchFrame.newBuilder().setSnapshot(snapshot);
        for (int number = 0; number < stream.watches.size(); number++) {
            frame.addReceipts(Receipt.newBuilder()
                    .setName(stream.watches.get(number).getName())
                    .setVersion(1)
                    .setNumber(number));
            frame.addResults(Result.newBuilder()
                    .setNumber(number)
                    .setChange(Change.newBuilder().setReset(true)));
        }
        stream.send(frame);
    }

    private void pass(List<ScriptedGateway> speaking, int rounds) {
        for (int round = 0; round < rounds; round++) {
            time.advance(50);
            snapshot += 10;
            for (ScriptedGateway gateway : speaking) {
                for (Subscriber stream : gateway.subscribers) {
                    stream.pong = stream.ping;
                    stream.send(WatchFrame.newBuilder().setProgress(stream.progress(snapshot)));
                }
            }
            time.settle();
        }
    }

    private static Subscriber streamOf(ScriptedGateway gateway) {
        return gateway.subscribers.get(0);
    }
}

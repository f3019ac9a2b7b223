package io.starling.client;

import static io.starling.client.ScriptedGateway.reply;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Change;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What one caller does wrong fails alone, and with a cause. */
class BadCallerTest extends TwoGateways implements WatchListener {
    private static final String WHOLE = "ann🚗";
    private static final String CUT = WHOLE.substring(0, 4);
    private static final Write CAR = Writes.update(WHOLE, 1, 13.4, 52.5).build();
    private static final Query GOOD = Queries.nearest(13.4, 52.5, 3).build();

    private final StarlingClient client = connect(options(first).pinned(true));
    private final List<String> heard = new ArrayList<>();

    @Test
    void aWriteWithALoneSurrogateIsInvalid() {
        List<Write> sent = new ArrayList<>();
        first.onWrite = (request, replies) -> {
            sent.addAll(request.getWritesList());
            replies.onNext(reply(request, Outcome.APPLIED));
        };
        var writes = new WriteBuffer()
                .update(CUT, 1, 0, 0)
                .update("van", 1, 0, 0)
                .tags(Writes.tags(CUT))
                .add(Writes.remove(CUT, 2).build())
                .add(Writes.releaseHeld("bus", "claimed", CUT))
                .add(CAR);
        var settled = new CompletableFuture<WriteResults>();

        client.write(writes, settled::complete);

        WriteResults results = time.await(settled);
        assertThat(sent).containsExactly(CAR);
        assertThat(IntStream.range(0, 4).mapToObj(results::get))
                .allMatch(result ->
                        result.outcome() == Outcome.INVALID && result.error().contains("lone surrogate"));
    }

    @Test
    void aReadWithALoneSurrogateFails() {
        client.watch(CUT, GOOD, this);
        client.watch("rider", GOOD, this).replace(Queries.ids(CUT).build());
        time.advance(100);

        assertThat(heard).hasSize(2).allMatch(error -> error.contains("lone surrogate"));
        assertThat(client.get(CUT)).isCompletedExceptionally();
        assertThat(client.query(GOOD.toBuilder().setFilter(Queries.having(CUT)).build()))
                .isCompletedExceptionally();
    }

    @Test
    void aQueryThatWouldEndTheStreamIsNeverSent() {
        client.watch("good", GOOD, this);
        client.watch(
                "huge",
                GOOD.toBuilder()
                        .addAllExclude(Collections.nCopies(510_000, "car"))
                        .build(),
                this);
        time.advance(100);
        first.subscribers
                .get(0)
                .send(WatchFrame.newBuilder()
                        .setProgress(first.subscribers.get(0).progress(1)));
        time.advance(100);

        assertThat(heard).singleElement().asString().startsWith("huge: The query has far more");
        assertThat(first.subscribers.get(0).watches).extracting(Watch::getName).containsExactly("good");
    }

    @Test
    void anErrorFromAWritesCallbackHoldsUpNoOtherWrite() {
        client.write(List.of(CAR), results -> {
            throw new ExceptionInInitializerError();
        });
        var beside = client.write(CAR);
        time.advance(100);
        var later = client.write(CAR);
        time.advance(100);

        assertThat(List.of(beside, later)).allMatch(CompletableFuture::isDone);
    }

    @Test
    void anErrorFromAListenerRepeatsNoChange() {
        client.watch("good", GOOD, this);
        client.watch("bad", GOOD, (query, changes) -> {
            throw new ExceptionInInitializerError();
        });
        time.advance(100);
        var stream = first.subscribers.get(0);
        stream.send(WatchFrame.newBuilder().setProgress(stream.progress(1)));
        time.advance(100);
        var frame = WatchFrame.newBuilder().setSnapshot(7);
        for (String name : List.of("good", "bad")) {
            int number = frame.getReceiptsCount();
            frame.addReceipts(Receipt.newBuilder().setName(name).setVersion(1).setNumber(number))
                    .addResults(Result.newBuilder()
                            .setNumber(number)
                            .setChange(Change.newBuilder().setReset(true)));
        }

        stream.send(frame);
        time.advance(100);

        assertThat(heard).containsExactly("good changed");
    }

    @Override
    public void onResult(StandingQuery query, Changes changes) {
        heard.add(query.name() + " changed");
    }

    @Override
    public void onError(StandingQuery query, StarlingException error) {
        heard.add(query.name() + ": " + error.getMessage());
    }
}

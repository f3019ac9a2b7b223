package io.starling.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Forwarder;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.Watermark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bookmarks and forwarders, against gateways that answer all waiting words at each cut. */
class SavedPlacesTest extends TwoGateways {
    private final List<Runnable> waiting = new ArrayList<>();
    private final Map<Integer, String> stored = new HashMap<>();
    private final Map<Integer, Long> storedSeen = new HashMap<>();
    private final StarlingClient client = connect(options(first, second));
    private long snapshot;

    SavedPlacesTest() {
        both.forEach(gateway -> gateway.onVouch = (request, replies) -> waiting.add(() -> {
            var reply = VouchReply.newBuilder().setSnapshot(snapshot).setTakesSeen(true);
            request.getWatermarksList().forEach(word -> take(word, reply));
            replies.onNext(reply.build());
            replies.onCompleted();
        }));
    }

    @Test
    void theLastOfOverlappingSavesStaysAndNoneWaitsLong() {
        var saves = IntStream.range(0, 100)
                .mapToObj(call -> client.sources().saveBookmarks("queue", Map.of(call % 2, "at " + call)))
                .toList();

        cut(4);

        assertThat(saves).allSatisfy(save -> assertThat(save).isCompleted());
        assertThat(stored).isEqualTo(Map.of(0, "at 98", 1, "at 99"));
    }

    @Test
    void aFailedSaveDoesNotHoldUpTheNext() {
        var failed = client.sources().saveBookmarks("queue", Map.of(0, "bad"));
        var next = client.sources().saveBookmarks("queue", Map.of(0, "good"));

        cut(4);

        assertThat(failed).isCompletedExceptionally();
        assertThat(next).isCompleted();
        assertThat(stored).isEqualTo(Map.of(0, "good"));
    }

    @Test
    void aForwarderIsSavedWithoutTheRightToListThem() {
        var saved = client.fences().save(Forwarder.newBuilder().setName("tolls").build());

        cut(1);

        assertThat(time.await(saved).getOutcome()).isEqualTo(Outcome.APPLIED);
        assertThat(both.stream().flatMap(gateway -> gateway.savedForwarders.stream()))
                .extracting(Forwarder::getSeen)
                .containsExactly(snapshot);
    }

    private void take(Watermark word, VouchReply.Builder reply) {
        word.getBookmarksMap().forEach((part, bookmark) -> {
            if (bookmark.equals("bad")) {
                reply.setError("scripted");
            } else if (word.getSeen() > storedSeen.getOrDefault(part, 0L)) {
                storedSeen.put(part, word.getSeen());
                stored.put(part, bookmark);
            }
        });
    }

    private void cut(int times) {
        time.settle();
        for (int cut = 0; cut < times; cut++) {
            snapshot++;
            List<Runnable> due = List.copyOf(waiting);
            waiting.clear();
            due.forEach(Runnable::run);
            time.settle();
        }
    }
}

package io.starling.bench.load;

import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.bench.record.Finding;
import io.starling.client.Queries;
import io.starling.client.StarlingClient;
import io.starling.client.WriteResult;
import io.starling.client.Writes;
import java.util.concurrent.TimeUnit;

/**
 * Once a second, lets a plain report overtake one with new tags, and checks that those still arrive. Its object's
 * reports have expired when they are sent, so no query sees it, and a mark's condition reads its tags.
 */
final class LateTags {
    private static final long AGE_MILLIS = TimeUnit.DAYS.toMillis(1);
    private static final double RETRY_SECONDS = 0.1;

    private final Stage stage;
    private final StarlingClient client;
    private final String id;

    LateTags(Stage stage, StarlingClient client) {
        this.stage = stage;
        this.client = client;
        id = "bench-late-tags-" + stage.part().index();
    }

    void run() {
        for (int second = 1; stage.clock().await(second); second++) {
            String tag = "second:" + second;
            var hasTag = Mark.newBuilder()
                    .setCondition(Queries.having(tag))
                    .setKey(stage.city().plan().epoch() + "/" + second);
            if (send(report(2L * second + 1).build()) == Outcome.APPLIED
                    && send(report(2L * second).setTags(Writes.tags(tag)).build()) == Outcome.SUPERSEDED
                    && send(Writes.mark(id, hasTag)) == Outcome.CONFLICT) {
                stage.evidence()
                        .found(Finding.Kind.LOST_WRITE, id + " lacks the tag " + tag + " of an overtaken report");
            }
        }
    }

    private Write.Builder report(long seq) {
        return Writes.update(id, seq, 0, 0)
                .setEpoch(stage.city().plan().epoch())
                .setFixTime(System.currentTimeMillis() - AGE_MILLIS)
                .setTtlSeconds(1);
    }

    /** No later write makes up for a tag or a mark, so results would be stale for 10 s if it gave one up. */
    private Outcome send(Write write) {
        Outcome outcome = attempt(write);
        while ((outcome == Outcome.REFUSED || outcome == Outcome.UNKNOWN)
                && stage.clock().await(stage.clock().now() + RETRY_SECONDS)) {
            outcome = attempt(write);
        }
        return outcome;
    }

    private Outcome attempt(Write write) {
        return client.write(write)
                .thenApply(WriteResult::outcome)
                .completeOnTimeout(Outcome.UNKNOWN, 1, TimeUnit.SECONDS)
                .join();
    }
}

package io.starling.cli.remote;

import io.starling.api.v1.RecoverReply;
import io.starling.api.v1.ShardFate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;

/** What a recovery loses or would lose, for the operator who must decide. */
final class LossReport {
    private LossReport() {}

    static String text(RecoverReply reply) {
        List<List<String>> rows =
                new ArrayList<>(List.of(List.of("SHARD", "IDS", "NEWEST COPY ON", "WHAT MAY BE LOST")));
        for (int shard = 0; shard < reply.getShardsCount(); shard++) {
            ShardFate fate = reply.getShards(shard);
            rows.add(List.of(
                    Integer.toString(shard),
                    String.format(Locale.ROOT, "%,d", fate.getIds()),
                    fate.getNodesCount() == 0 ? "-" : String.join(",", fate.getNodesList()),
                    switch (fate.getLoss()) {
                        case NONE -> "nothing";
                        case LATER_WRITES -> "writes after " + time(fate.getSnapshot());
                        case OLDER_EVENTS ->
                            "writes after " + time(fate.getSnapshot()) + " and fence events up to "
                                    + timeUp(fate.getEventsLostThrough());
                        case ALL, UNRECOGNIZED -> "EVERYTHING: no copy has survived";
                    }));
        }
        return Columns.align(rows)
                + "\nCluster:   " + reply.getFormerClusterId() + ", last heard of at " + time(reply.getLastSnapshot())
                + "\nSurvivors: " + String.join(", ", reply.getSurvivorsList())
                + "\nGone:      " + (reply.getGoneCount() == 0 ? "none" : String.join(", ", reply.getGoneList()))
                + "\n\n" + summary(reply);
    }

    private static String summary(RecoverReply reply) {
        var text = new StringBuilder();
        long lost = reply.getShardsList().stream()
                .filter(fate -> fate.getLoss() == ShardFate.Loss.ALL)
                .count();
        LongSummaryStatistics behind = reply.getShardsList().stream()
                .filter(fate ->
                        fate.getLoss() == ShardFate.Loss.LATER_WRITES || fate.getLoss() == ShardFate.Loss.OLDER_EVENTS)
                .mapToLong(ShardFate::getSnapshot)
                .summaryStatistics();
        if (lost > 0) {
            text.append(lost + " of the " + reply.getShardsCount()
                    + " shards have no copy left. Their objects, claims and events are lost.\n");
        }
        if (behind.getCount() > 0) {
            text.append(behind.getCount() + " shards may lack writes that were acknowledged after "
                    + time(behind.getMin()) + ", claims and changes of fences included.\n");
        }
        LongSummaryStatistics events = reply.getShardsList().stream()
                .filter(fate -> fate.getLoss() == ShardFate.Loss.OLDER_EVENTS)
                .mapToLong(ShardFate::getEventsLostThrough)
                .summaryStatistics();
        if (events.getCount() > 0) {
            text.append(events.getCount() + " shards may also lack fence events of any time up to "
                    + timeUp(events.getMax())
                    + ". The nodes that are gone may have them, but cannot bring them back after a recovery.\n");
        }
        return text.isEmpty()
                ? "No acknowledged write is lost, unless a survivor's folder was rolled back.\n"
                : text.toString();
    }

    private static Instant timeUp(long snapshot) {
        return time(snapshot + 999);
    }

    private static Instant time(long snapshot) {
        return Instant.ofEpochMilli(snapshot / 1000);
    }
}

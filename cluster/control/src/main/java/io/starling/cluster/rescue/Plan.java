package io.starling.cluster.rescue;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.PlanText;
import io.starling.cluster.wire.PlanText.Mark;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * What an operator confirms: who survives, and at least how much they have of each shard. Its text says both, so any
 * survivor can hold a later survey against it, even after a crash.
 */
record Plan(PlanText terms) {
    /** Any other text gives a plan that no survey fulfils. */
    static Plan parse(String text) {
        try {
            return new Plan(PlanText.parseFrom(HexFormat.of().parseHex(text)));
        } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
            return new Plan(PlanText.getDefaultInstance());
        }
    }

    static Plan of(Survey survey) {
        return new Plan(PlanText.newBuilder()
                .addAllReach(marks(survey::reach))
                .addAllEventsLost(marks(survey.lostEvents::through))
                .setSurvivors((int) survey.plan())
                .build());
    }

    /** As {@link Survey#plan}. */
    long survivors() {
        return Integer.toUnsignedLong(terms.getSurvivors());
    }

    boolean fulfils(Plan confirmed) {
        return survivors() == confirmed.survivors()
                && survivors() != 0
                && IntStream.range(0, Shards.COUNT)
                        .allMatch(shard -> reach(shard) >= confirmed.reach(shard)
                                && eventsLostThrough(shard) <= confirmed.eventsLostThrough(shard));
    }

    String text() {
        return HexFormat.of().formatHex(terms.toByteArray());
    }

    private long reach(int shard) {
        return snapshotOf(shard, terms.getReachList());
    }

    private long eventsLostThrough(int shard) {
        return snapshotOf(shard, terms.getEventsLostList());
    }

    private static long snapshotOf(int shard, List<Mark> marks) {
        return marks.stream()
                .filter(mark -> Masks.has(mark.getShards(), shard))
                .mapToLong(Mark::getSnapshot)
                .findFirst()
                .orElse(0);
    }

    private static List<Mark> marks(IntToLongFunction snapshotOf) {
        Map<Long, Long> shardsBySnapshot = new TreeMap<>();
        Masks.forEach(
                Masks.ALL, shard -> shardsBySnapshot.merge(snapshotOf.applyAsLong(shard), Masks.of(shard), Masks::or));
        shardsBySnapshot.remove(0L);
        return shardsBySnapshot.entrySet().stream()
                .map(each -> Mark.newBuilder()
                        .setSnapshot(each.getKey())
                        .setShards(each.getValue())
                        .build())
                .toList();
    }
}

package io.starling.cli.backup;

import com.google.common.collect.Lists;
import io.starling.api.v1.Forget;
import io.starling.cluster.shards.Shards;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Goes through every part of every shard, to end a restore. */
final class LastPass {
    /** A part can end 2,048 objects in one step, for which all spaces' writes wait. */
    private static final int PARTS_AT_ONCE = 4;

    private LastPass() {}

    /** The function sends these parts, waits for their outcomes, and returns the shards that had them. */
    static void run(Function<List<Forget>, List<Integer>> send) {
        List<Integer> shards = IntStream.range(0, Shards.COUNT).boxed().toList();
        for (int part = 0; !shards.isEmpty(); part++) {
            var forget = Forget.newBuilder().setPart(part);
            List<Forget> parts =
                    shards.stream().map(shard -> forget.setShard(shard).build()).toList();
            shards = Lists.partition(parts, PARTS_AT_ONCE).stream()
                    .flatMap(some -> send.apply(some).stream())
                    .toList();
        }
    }
}

package io.starling.cluster.ledger;

import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.CopiesAt;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The copies that a node has, in the order of their shards. They may be added and removed during an iteration. */
final class ShardCopies implements Iterable<ShardCopy> {
    private final @Nullable ShardCopy[] byShard = new ShardCopy[Shards.COUNT];
    private List<ShardCopy> all = List.of();

    /** The copy in service. The number may come from a message, and be no shard's. */
    @Nullable
    ShardCopy get(int shard) {
        ShardCopy copy = Shards.isValid(shard) ? byShard[shard] : null;
        return copy == null || copy.former ? null : copy;
    }

    /** The copy, even if it is a former one. Iterations have those too. */
    @Nullable
    ShardCopy any(int shard) {
        return byShard[shard];
    }

    void set(int shard, @Nullable ShardCopy copy) {
        byShard[shard] = copy;
        all = Arrays.stream(byShard).filter(Objects::nonNull).toList();
    }

    int count() {
        return all.size();
    }

    long tableBytes() {
        return all.stream().mapToLong(copy -> copy.table.bytes()).sum();
    }

    /** The last step that all have taken, but for the stranded ones. */
    long applied() {
        long step = Long.MAX_VALUE;
        for (ShardCopy copy : all) {
            step = copy.stranded ? step : Math.min(step, copy.step);
        }
        return step;
    }

    /** Those that have not taken this step, but for the stranded ones. */
    List<CopiesAt> behind(long step) {
        return groupBy(copy -> !copy.stranded && copy.step < step ? copy.step : ShardCopy.NONE);
    }

    /** The steps that they would reach after a power cut. */
    List<CopiesAt> stored() {
        return groupBy(copy -> copy.lacksEvents ? ShardCopy.NONE : copy.stored);
    }

    /** In the order of the steps, and without those that have none. */
    private List<CopiesAt> groupBy(ToLongFunction<ShardCopy> stepOf) {
        var shardsByStep = new Long2LongAVLTreeMap();
        for (ShardCopy copy : all) {
            shardsByStep.addTo(stepOf.applyAsLong(copy), Masks.of(copy.shard));
        }
        shardsByStep.remove(ShardCopy.NONE);
        List<CopiesAt> groups = new ArrayList<>();
        for (Long2LongMap.Entry at : shardsByStep.long2LongEntrySet()) {
            groups.add(CopiesAt.newBuilder()
                    .setStep(at.getLongKey())
                    .setShards(at.getLongValue())
                    .build());
        }
        return groups;
    }

    /** They need the steps after this one. */
    long needsAfter() {
        long step = Long.MAX_VALUE;
        for (ShardCopy copy : all) {
            step = Math.min(step, copy.needsAfter());
        }
        return step;
    }

    /**
     * Drops from the backlog what nobody needs. While it is still too large, the copies that are furthest behind are
     * stranded, if others have gone on from there.
     */
    void trim(StepBacklog backlog, long mostBytes, Predicate<StoredBatch> isLogged) {
        long kept = backlog.head().getKept();
        backlog.dropThrough(Math.min(kept, needsAfter()));
        while (backlog.bytes() > mostBytes && applied() < backlog.stored()) {
            long last = applied();
            all.stream().filter(copy -> copy.step == last).forEach(ShardCopy::strand);
            backlog.dropThrough(Math.min(kept, needsAfter()));
            backlog.shedThrough(needsAfter(), isLogged);
        }
    }

    @Override
    public Iterator<ShardCopy> iterator() {
        return all.iterator();
    }
}

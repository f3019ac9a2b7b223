package io.starling.cluster.reads;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.starling.api.v1.BackupId;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceList;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceOps;
import io.starling.api.v1.FormerCluster;
import io.starling.api.v1.Space;
import io.starling.api.v1.SpaceOrigin;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.Reply;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.ExportSlice;
import io.starling.cluster.wire.SpaceGraves;
import io.starling.model.SpacePrefix;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns the slices of one export into its parts, each of which is of one space. */
final class ExportParts {
    /** Not empty, since a part with nothing but deletions would pass for the last. */
    private static final ByteString NO_FENCES =
            FenceList.newBuilder().setSnapshot(1).build().toByteString();

    /** Empty for an export of all. */
    final OptionalInt space;

    private final ArrayDeque<ExportPart.Builder> ready = new ArrayDeque<>();
    private final Consumer<Reply<Map<Integer, Space>>> lister;

    /** What each space's parts call it. Null until it is known. */
    private @Nullable Map<Integer, String> names;

    private boolean asked;

    private final Map<Integer, Long> made = new HashMap<>();

    /** By space, how many shards have taken in each backup. */
    private final Map<Integer, Multiset<BackupId>> ancestors = new HashMap<>();

    /** By former id of the cluster, what each shard has lost of it. */
    private final ListMultimap<Long, FormerCluster> former =
            MultimapBuilder.treeKeys().arrayListValues().build();

    /** Over the shards that tell it. */
    private final LongSummaryStatistics unnotedUntil = new LongSummaryStatistics();

    private final Map<Integer, Long> unnotedBySpace = new HashMap<>();

    ExportParts(int only, long madeAt) {
        made.put(only, madeAt);
        space = OptionalInt.of(only);
        lister = reply -> {};
        names = Map.of(only, "");
    }

    ExportParts(Consumer<Reply<Map<Integer, Space>>> lister) {
        space = OptionalInt.empty();
        this.lister = lister;
    }

    /**
     * Returns whether it knows the spaces, and else asks for them. Call it once the export's snapshot has passed. The list then
     * lacks only those that have been deleted since, which are left out.
     */
    boolean knowsSpaces(Runnable then, Consumer<String> failure) {
        if (names == null && !asked) {
            asked = true;
            lister.accept(Reply.of(
                    spaces -> {
                        onSpaces(spaces);
                        then.run();
                    },
                    failure));
        }
        return names != null;
    }

    ExportPart.@Nullable Builder poll() {
        return ready.poll();
    }

    boolean isEmpty() {
        return ready.isEmpty();
    }

    /** The last part. It names only those ancestors that every shard has. */
    ExportPart.Builder last() {
        var last = ExportPart.newBuilder();
        new TreeMap<>(Objects.requireNonNull(names)).forEach((number, name) -> {
            var origin = SpaceOrigin.newBuilder().setSpace(name).setMade(made.getOrDefault(number, 0L));
            ancestors.getOrDefault(number, ImmutableMultiset.of()).entrySet().stream()
                    .filter(each -> each.getCount() == Shards.COUNT)
                    .forEach(each -> origin.addAncestors(each.getElement()));
            former.keySet().forEach(cluster -> origin.addFormer(lostByAnyShard(cluster)));
            if (unnotedUntil.getCount() == Shards.COUNT) {
                long ofAll = unnotedUntil.getMax() >= origin.getMade() ? unnotedUntil.getMax() : 0;
                origin.setUnnotedUntil(Math.max(ofAll, unnotedBySpace.getOrDefault(number, 0L)));
            }
            last.addOrigins(origin);
        });
        return last;
    }

    private FormerCluster lostByAnyShard(long cluster) {
        List<FormerCluster> shards = former.get(cluster);
        long after =
                shards.stream().mapToLong(FormerCluster::getLostAfter).min().orElseThrow();
        return FormerCluster.newBuilder()
                .setCluster(cluster)
                .setLostAfter(shards.size() < Shards.COUNT ? 0 : after)
                .setRecovered(shards.stream()
                        .mapToLong(FormerCluster::getRecovered)
                        .max()
                        .orElseThrow())
                .build();
    }

    void add(ExportSlice slice) {
        if (slice.hasUnnotedUntil()) {
            unnotedUntil.accept(slice.getUnnotedUntil());
        }
        slice.getUnnotedSpacesList().forEach(each -> unnotedBySpace.merge(each.getSpace(), each.getUntil(), Math::max));
        slice.getFormerList().forEach(each -> former.put(each.getCluster(), each));
        slice.getAncestorsList()
                .forEach(each -> ancestors
                        .computeIfAbsent(each.getSpace(), number -> LinkedHashMultiset.create())
                        .addAll(each.getBackupsList()));
        Map<Integer, ExportPart.Builder> parts = new TreeMap<>();
        for (int i = 0; i < slice.getObjectsCount(); i++) {
            ExportPart.Builder part = parts.computeIfAbsent(slice.getSpaces(i), number -> ExportPart.newBuilder());
            if (slice.getStage() == ExportSlice.Stage.KEYS) {
                part.addKeys(slice.getObjects(i));
            } else {
                part.addObjects(slice.getObjects(i));
            }
        }
        Map<Integer, FenceList.Builder> fences = new TreeMap<>();
        for (Fence fence :
                Encodings.parse(FenceList.parser(), slice.getFences()).getFencesList()) {
            fences.computeIfAbsent(SpacePrefix.spaceOf(fence.getName()), number -> FenceList.newBuilder())
                    .addFences(SpacePrefix.plain(fence));
        }
        fences.forEach((number, list) ->
                parts.put(number, ExportPart.newBuilder().setFences(list.build().toByteString())));
        Map<Integer, FenceOps.Builder> deleted = new TreeMap<>();
        for (FenceOp op :
                Encodings.parse(FenceOps.parser(), slice.getDeletedFences()).getOpsList()) {
            String name = op.getDelete().getName();
            deleted.computeIfAbsent(SpacePrefix.spaceOf(name), number -> FenceOps.newBuilder())
                    .addOpsBuilder()
                    .setDelete(op.getDelete().toBuilder().setName(SpacePrefix.plain(name)));
        }
        for (SpaceGraves graves : slice.getGravesList()) {
            deleted.computeIfAbsent(graves.getSpace(), number -> FenceOps.newBuilder())
                    .addOpsBuilder()
                    .setGraves(graves.getGraves());
        }
        deleted.forEach((number, ops) -> parts.computeIfAbsent(
                        number, key -> ExportPart.newBuilder().setFences(NO_FENCES))
                .setDeletedFences(ops.build().toByteString()));
        parts.forEach((number, part) -> {
            String name = Objects.requireNonNull(names).get(number);
            if (name != null) {
                ready.add(part.setSpace(name));
            }
        });
    }

    private void onSpaces(Map<Integer, Space> spaces) {
        Map<Integer, String> known = new HashMap<>(Map.of(SpacePrefix.DEFAULT, ""));
        var first = ExportPart.newBuilder();
        spaces.forEach((number, each) -> {
            known.putIfAbsent(number, each.getName());
            made.put(number, each.getMade());
            first.addSpaces(each.toBuilder().clearMade().clearMadeAgain());
        });
        names = known;
        ready.add(first);
    }
}

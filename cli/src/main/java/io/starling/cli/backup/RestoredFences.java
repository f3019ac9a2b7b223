package io.starling.cli.backup;

import io.starling.api.v1.BackupId;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceRestore;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;
import io.starling.cli.backup.Restore.Cause;
import io.starling.cli.backup.Restore.LeftOut;
import io.starling.cli.fences.FenceLoad;
import io.starling.client.Fences;
import io.starling.cluster.ledger.catalog.Lineage;
import io.starling.model.FenceRules;
import io.starling.model.GravePairs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gives a space the fences of its backup, and names those that cannot be ordered against its own. */
final class RestoredFences {
    private final Fences fences;
    private final FenceRestore restore;

    /** For a fence that the file lacks. It doubts those that the space has had since it may have taken in an unnoted backup. */
    private final FenceRestore ofLacking;

    private final Consumer<LeftOut> leftOut;

    /** The versions of the space's fences when the restore began. */
    private final Map<String, Long> live = new HashMap<>();

    RestoredFences(Fences fences, FenceRestore restore, long unnotedUntil, Consumer<LeftOut> leftOut) {
        // No space was made so late, so this ancestor covers nothing.
        BackupId unnoted = restore.getTarget().toBuilder()
                .setMade(Long.MAX_VALUE)
                .setSnapshot(unnotedUntil)
                .setDoubtedUntil(unnotedUntil)
                .build();
        Lineage ancestors =
                new Lineage(restore.getAncestorsList()).with(unnotedUntil > 0 ? Lineage.of(unnoted) : Lineage.NONE);
        ofLacking = restore.toBuilder()
                .setLacking(true)
                .clearAncestors()
                .addAllAncestors(ancestors.backups())
                .build();
        this.fences = fences;
        this.restore = restore;
        this.leftOut = leftOut;
        for (List<Fence> page = fences.list("").join();
                !page.isEmpty();
                page = fences.list(page.get(page.size() - 1).getName()).join()) {
            page.forEach(fence -> live.put(fence.getName(), fence.getVersion()));
        }
    }

    /** The cluster decides each name as it commits. */
    FenceLoad write(List<ExportPart> parts, Consumer<String> progress) throws IOException {
        var load = new FenceLoad(fences, this::name);
        Map<String, Long> lacking = new HashMap<>(live);
        List<FenceOp> graves = new ArrayList<>();
        for (ExportPart part : parts) {
            List<FenceOp> ops = new ArrayList<>();
            for (FenceOp op : BackupFile.fences(part)) {
                (op.hasGraves() ? graves : ops)
                        .add(op.toBuilder().setRestore(restore).build());
                lacking.remove(FenceRules.name(op));
            }
            load.send(ops, progress);
        }
        // The cluster forgets them in the order in which they come.
        graves.sort(Comparator.comparingLong(op -> op.getGraves().getSnapshot()));
        var uncounted = new FenceLoad(fences, this::name);
        uncounted.send(graves, unused -> {});
        uncounted.send(deletions(lacking, graves), unused -> {});
        return load;
    }

    /** For the live fences that the file does not name. Some of them may be among its graves. */
    private List<FenceOp> deletions(Map<String, Long> lacking, List<FenceOp> graves) {
        Set<Long> hashes = lacking.keySet().stream().map(GravePairs::hashOf).collect(Collectors.toSet());
        Map<Long, Long> buried = new HashMap<>();
        for (FenceOp op : graves) {
            var pairs = new GravePairs(op.getGraves().getPairs());
            IntStream.range(0, pairs.size())
                    .filter(index -> hashes.contains(pairs.hash(index)))
                    .forEach(index -> buried.merge(pairs.hash(index), pairs.version(index), Math::max));
        }
        List<FenceOp> deletions = new ArrayList<>();
        lacking.forEach((name, version) -> {
            long hash = GravePairs.hashOf(name);
            deletions.add(FenceOp.newBuilder()
                    .setRestore(buried.containsKey(hash) ? restore : ofLacking)
                    .setDelete(FenceDelete.newBuilder().setName(name).setVersion(buried.getOrDefault(hash, version)))
                    .build());
        });
        return deletions;
    }

    private void name(FenceOp op, FenceResult result) {
        String name = FenceRules.name(op);
        if (result.getOutcome() == Outcome.INVALID) {
            leftOut.accept(new LeftOut(Cause.INVALID, name, result.getError()));
        } else if (op.hasDelete()) {
            leftOut.accept(new LeftOut(Cause.LIVE_FENCE, name));
        } else {
            leftOut.accept(new LeftOut(live.containsKey(name) ? Cause.OTHER_FENCE : Cause.OLD_FENCE, name));
        }
    }
}

package io.starling.cli.backup;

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
import io.starling.model.FenceRules;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Gives a space the fences of its backup, and names those that cannot be ordered against its own. */
final class RestoredFences {
    private final Fences fences;
    private final FenceRestore restore;
    private final Consumer<LeftOut> leftOut;

    /** The versions of the space's fences when the restore began. */
    private final Map<String, Long> live = new HashMap<>();

    RestoredFences(Fences fences, FenceRestore restore, Consumer<LeftOut> leftOut) {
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
        for (ExportPart part : parts) {
            List<FenceOp> ops = BackupFile.fences(part);
            ops.forEach(op -> lacking.remove(FenceRules.name(op)));
            load.send(
                    ops.stream()
                            .map(op -> op.toBuilder().setRestore(restore).build())
                            .toList(),
                    progress);
        }
        var lack = FenceOp.newBuilder().setRestore(restore.toBuilder().setLacking(true));
        List<FenceOp> lacks = new ArrayList<>();
        lacking.forEach((name, version) ->
                lacks.add(lack.setDelete(FenceDelete.newBuilder().setName(name).setVersion(version))
                        .build()));
        new FenceLoad(fences, this::name).send(lacks, unused -> {});
        return load;
    }

    /** Below level 6 the cluster goes by versions alone, so nothing is sent that would change a live fence. */
    FenceLoad writeByVersions(List<ExportPart> parts, Consumer<String> progress) throws IOException {
        var load = new FenceLoad(fences, this::name);
        for (ExportPart part : parts) {
            List<FenceOp> harmless = new ArrayList<>();
            for (FenceOp op : BackupFile.fences(part)) {
                Long present = live.get(FenceRules.name(op));
                long version =
                        op.hasPut() ? op.getPut().getVersion() : op.getDelete().getVersion();
                if (present == null
                        ? op.hasPut() && restore.getOutdated() && !restore.getRevive()
                        : present < version) {
                    name(op, FenceResult.getDefaultInstance());
                } else {
                    harmless.add(op);
                }
            }
            load.send(harmless, progress);
        }
        return load;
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

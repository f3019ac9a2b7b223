package io.starling.cli.backup;

import io.starling.api.v1.ExportPart;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.cli.fences.FenceLoad;
import io.starling.cli.trace.Tally;
import io.starling.client.StarlingClient;
import io.starling.client.WriteResult;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Writes one space of a backup into a client's space, and tells what the cluster would not take. */
public final class Restore {
    /** Why an object, or its marks, were left out. */
    public enum Cause {
        FORGOTTEN(
                "Left out %s: it may have ended after the backup, and been forgotten",
                "To put back objects that the cluster may have forgotten, run it again with --add-forgotten."),
        MARKS_IN_DOUBT(
                "Left out the marks of %s: they may have been dropped after the backup, or it has no room for them",
                "To add marks that the cluster may have dropped, run it again with --add-marks."),
        TOO_MANY_MARKS(
                "Left out the marks of %s: it would have over " + Limits.TAGS + " marks, or over " + Limits.FIELDS
                        + " fields from marks",
                "Where an object has no room for the file's marks, drop some and run it again.");

        public final String remedy;
        private final String line;

        Cause(String line, String remedy) {
            this.line = line;
            this.remedy = remedy;
        }
    }

    public record LeftOut(Cause cause, String id) {
        public String inWords() {
            return cause.line.formatted(BadInput.quote(id));
        }
    }

    /** The outcomes are in words. What was left out is ordered by cause and id. */
    public record Report(String outcomes, List<LeftOut> leftOut) {}

    private final StarlingClient client;
    private final Set<Cause> overruled;
    private final Queue<LeftOut> leftOut = new ConcurrentLinkedQueue<>();
    private final Queue<StoredObject> toInsistOn = new ConcurrentLinkedQueue<>();

    private Restore(StarlingClient client, Set<Cause> overruled) {
        this.client = client;
        this.overruled = overruled;
    }

    /**
     * Writes back a file that has been checked.
     *
     * @param overruled the doubts that the operator has decided in favour of the file
     */
    public static Report run(
            StarlingClient client,
            SavedSpace saved,
            BackupFile.Summary checked,
            Set<Cause> overruled,
            Consumer<String> progress)
            throws IOException {
        return new Restore(client, overruled).writeAll(saved, checked, progress);
    }

    private Report writeAll(SavedSpace saved, BackupFile.Summary checked, Consumer<String> progress)
            throws IOException {
        // Fences come first, so that the objects' visits find them.
        var fences = new FenceLoad(client.fences());
        for (ExportPart part : saved.fences) {
            fences.send(
                    BackupFile.fences(part).stream()
                            .map(fence -> FenceOp.newBuilder().setPut(fence).build())
                            .toList(),
                    progress);
        }
        var objects = new Tally(client);
        var others = new Tally(client);
        saved.parts.read(part -> {
            write(
                    objects,
                    part.getObjectsList().stream()
                            .map(object -> dated(object, checked)
                                    .setCluster(checked.cluster())
                                    .setRevive(overruled.contains(Cause.FORGOTTEN))
                                    .build())
                            .toList());
            if (part.getKeysCount() > 0) {
                others.write(
                        part.getKeysList().stream()
                                .map(key -> restoring(dated(key, checked).build()))
                                .toList(),
                        i -> name(part.getKeys(i)));
            }
            progress.accept("Restored " + objects.settled() + " of " + saved.objects + " objects");
        });
        String outcomes = objects.finish();
        toInsistOn.forEach(object -> write(others, List.of(insisting(object))));
        others.finish();
        if (!toInsistOn.isEmpty()) {
            outcomes += ". Those in conflict then got the file's marks that do not expire, where they had room";
        }
        outcomes += fences.isEmpty() ? "" : ". Fences: " + fences.outcomes();
        return new Report(
                outcomes,
                leftOut.stream()
                        .sorted(Comparator.comparing(LeftOut::cause).thenComparing(LeftOut::id))
                        .toList());
    }

    private static StoredObject.Builder dated(StoredObject stored, BackupFile.Summary backup) {
        return stored.toBuilder().setExported(backup.snapshot()).setClockGapMicros(backup.clockGapMicros());
    }

    private void write(Tally tally, List<StoredObject> objects) {
        if (objects.isEmpty()) {
            return;
        }
        tally.write(objects.stream().map(Restore::restoring).toList(), index -> name(objects.get(index)), results -> {
            for (int index = 0; index < results.size(); index++) {
                if (results.outcome(index) == Outcome.CONFLICT) {
                    onConflict(objects.get(index), results.get(index));
                }
            }
        });
    }

    private void onConflict(StoredObject object, WriteResult result) {
        if (result.reason() == WriteDetail.Reason.FORGOTTEN) {
            leftOut.add(new LeftOut(Cause.FORGOTTEN, object.getId()));
        } else if (object.getInsist()) {
            leftOut.add(new LeftOut(Cause.TOO_MANY_MARKS, object.getId()));
        } else if (overruled.contains(Cause.MARKS_IN_DOUBT)) {
            toInsistOn.add(object);
        } else {
            leftOut.add(new LeftOut(Cause.MARKS_IN_DOUBT, object.getId()));
        }
    }

    private static String name(StoredObject stored) {
        return "Object " + BadInput.quote(stored.getId());
    }

    /** A mark that expires is left to the service that renews it. */
    private static StoredObject insisting(StoredObject stored) {
        var lasting = stored.toBuilder().setInsist(true).clearMarks().clearMarkExpires();
        stored.getMarksList().stream()
                .filter(name -> !stored.containsMarkExpires(name))
                .forEach(lasting::addMarks);
        stored.getMarkExpiresMap()
                .keySet()
                .forEach(name -> lasting.removeMarkHolders(name).removeOlderMarks(name));
        return lasting.build();
    }

    private static Write restoring(StoredObject stored) {
        return Write.newBuilder()
                .setOp(Write.Op.RESTORE)
                .setId(stored.getId())
                .setStored(stored)
                .build();
    }
}

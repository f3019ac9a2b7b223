package io.starling.cli.backup;

import com.google.common.collect.Iterables;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.FenceRestore;
import io.starling.api.v1.Forget;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteDetail;
import io.starling.cli.fences.FenceLoad;
import io.starling.cli.trace.Tally;
import io.starling.client.StarlingClient;
import io.starling.client.WriteResult;
import io.starling.cluster.ledger.catalog.Lineage;
import io.starling.model.BadInput;
import io.starling.model.ClockGap;
import io.starling.model.FenceRules;
import io.starling.model.Limits;
import io.starling.model.Restores;
import io.starling.model.WriteRules;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Writes one space of a backup into a client's space, and tells what the cluster would not take. */
public final class Restore {
    /** Why an object, or its marks, were left out or are in doubt. */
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
                "Where an object has no room for the file's marks, drop some and run it again."),
        REUSED(
                "Left out %s: the cluster may have another object with its id",
                "To put back an object in place of another, remove that, and run it again with --add-forgotten."),
        LACKING(
                "Kept %s: the file's fleet may have had it once, and the file lacks it, so it may have ended",
                "Where the file lacks an object that its fleet once had, remove that if it has ended."),
        DISPUTED(
                "Kept the cluster's version of %s: the file has other marks, tags or fields, which may be newer",
                "Where two clusters have written one object differently, check it, and write what is right."),
        OLD_FENCE(
                "Left out the fence %s: it may have been deleted after the backup",
                "To put back fences that the cluster may have deleted, run it again with --add-forgotten."),
        LIVE_FENCE(
                "Kept the fence %s: it is deleted or missing in the file, which may be newer",
                "To remove a fence that is deleted or missing in the file, run `starling fences delete`."),
        OTHER_FENCE(
                "Kept the fence %s: the file has another of that name, which may be newer",
                "Where two clusters have put one fence differently, check it, and put the right one."),
        REORDERED_FENCE(
                "Restored the fence %s, but members who entered it together may have changed places",
                "A backup of 0.6.0 with very few objects does not show the order of members who entered together. Check it."),
        UNORDERED_SPACE(
                "Left out the space %s: it may hold an earlier or later backup of the same fleet, and neither shows which",
                "To replace a space's data, restore the newest backup into an empty space. To add another fleet's, give --merge."),
        ENDED_SPACE(
                "Left out the space %s: the cluster's may be another of that name, as after it was deleted and made again",
                "To restore into a space that may be another, name it with --space."),
        REVIVED_SPACE(
                "Made the space %s again: a later backup lacks it, so it may have been deleted",
                "Where a later backup lacks a space, delete that again unless you want it back."),
        LACKING_SPACE(
                "Kept the space %s: it is from an earlier backup, and this one lacks it, so it may have been deleted",
                "Where the file lacks a space, delete that if it has ended. For a backup of default alone, give --space default."),
        DOUBTFUL_AGE(
                "Restored %s, which may or may not have expired: the backup's cluster disagreed with its clocks",
                "Where a backup's cluster disagreed with its clocks, all ages may be off by that gap. Have the objects report again."),
        INVALID("Cannot restore %s", "All but the invalid entries of the file can be restored.");

        public final String remedy;
        private final String line;

        Cause(String line, String remedy) {
            this.line = line;
            this.remedy = remedy;
        }
    }

    /** The error is empty unless it is invalid. */
    public record LeftOut(Cause cause, String id, String error) {
        public LeftOut(Cause cause, String id) {
            this(cause, id, "");
        }

        public String inWords() {
            return cause.line.formatted(BadInput.quote(id)) + (error.isEmpty() ? "" : ": " + error);
        }
    }

    /** The outcomes are in words. What was left out is ordered by cause and id. */
    public record Report(String outcomes, List<LeftOut> leftOut) {}

    private final StarlingClient client;
    private final Set<Cause> overruled;
    private final Queue<LeftOut> leftOut = new ConcurrentLinkedQueue<>();
    private final Queue<StoredObject> toInsistOn = new ConcurrentLinkedQueue<>();

    private final SavedSpace saved;
    private final BackupFile.Summary backup;
    private final Target target;

    /** See {@link Holdings#unnotedUntil}. */
    private final long unnotedUntil;

    /** The file is another space's, and descends from this one. */
    private final boolean returns;

    private Restore(
            StarlingClient client, SavedSpace saved, BackupFile.Summary backup, Holdings held, Set<Cause> overruled) {
        this.saved = saved;
        this.backup = backup;
        target = new Target(client.status().join());
        unnotedUntil = held.unnotedUntil(target.space.getName(), saved);
        returns = held.returnsTo(target.space.getName(), saved);
        this.client = client;
        this.overruled = overruled;
    }

    /**
     * Writes back a file that has been checked, whatever the space holds.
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
        return run(client, saved, checked, Holdings.ofOne(client, saved, progress), overruled, progress);
    }

    /** The same, where the holdings of the client's space have been read. */
    public static Report run(
            StarlingClient client,
            SavedSpace saved,
            BackupFile.Summary checked,
            Holdings held,
            Set<Cause> overruled,
            Consumer<String> progress)
            throws IOException {
        return new Restore(client, saved, checked, held, overruled).writeAll(progress);
    }

    /** The objects and keys of a part that no cluster would take. */
    public static List<LeftOut> invalidIn(ExportPart part) {
        List<LeftOut> invalid = new ArrayList<>();
        validWrites(part.getObjectsList(), invalid::add);
        validWrites(part.getKeysList(), invalid::add);
        return invalid;
    }

    private static List<Write> validWrites(List<StoredObject> objects, Consumer<LeftOut> invalid) {
        List<Write> valid = new ArrayList<>();
        for (StoredObject object : objects) {
            List<Write> writes = Restores.writesOf(Restores.mended(object));
            try {
                writes.forEach(WriteRules::check);
                valid.addAll(writes);
            } catch (BadInput e) {
                invalid.accept(new LeftOut(Cause.INVALID, object.getId(), String.valueOf(e.getMessage())));
            }
        }
        return valid;
    }

    private Report writeAll(Consumer<String> progress) throws IOException {
        Outcome standing = askStanding();
        boolean beforeRecovery = standing == Outcome.DUPLICATE && !target.wrote(saved.id);
        // Fences come first, so that the objects' visits find them.
        FenceLoad fences = writeFences(standing, progress);
        var ended = new EndedVisits(client, saved, progress);
        var objects = new Tally(client, false);
        var others = new Tally(client, false);
        saved.parts.read(part -> {
            part.getObjectsList().stream()
                    .filter(this::mayHaveExpired)
                    .forEach(object -> leftOut.add(new LeftOut(Cause.DOUBTFUL_AGE, object.getId())));
            write(
                    objects,
                    part.getObjectsList().stream()
                            .map(saved.firstShards::fillIn)
                            .map(ended::addTo)
                            .map(this::withOrigin)
                            .toList());
            write(
                    others,
                    part.getKeysList().stream().map(key -> dated(key).build()).toList());
            progress.accept("Restored " + objects.settled() + " of " + saved.objects + " objects");
        });
        String outcomes = objects.finish();
        toInsistOn.forEach(object -> write(others, List.of(insisting(object))));
        others.finish();
        if (leftOut.stream().anyMatch(each -> each.cause == Cause.INVALID)) {
            // As the space's own, it ends no object, and only lets the fences meet those that it has not brought.
            conclude(StoredObject.newBuilder()
                    .setBackup(target.id)
                    .setTarget(target.id)
                    .build());
        } else {
            boolean doubtsOwn = conclude(withOrigin(StoredObject.getDefaultInstance())) || beforeRecovery || returns;
            if (doubtsOwn || unnotedUntil > 0) {
                nameLacking(doubtsOwn, progress);
            }
        }
        if (standing != Outcome.DUPLICATE && !target.wrote(saved.id)) {
            saved.firstShards.unorderedFences().forEach(name -> leftOut.add(new LeftOut(Cause.REORDERED_FENCE, name)));
        }
        if (!toInsistOn.isEmpty()) {
            outcomes += ". Those in conflict then got the file's marks that do not expire, where they had room";
        }
        outcomes += fences.isEmpty() ? "" : ". Fences: " + fences.outcomes();
        return new Report(
                outcomes,
                leftOut.stream()
                        .distinct()
                        .sorted(Comparator.comparing(LeftOut::cause).thenComparing(LeftOut::id))
                        .toList());
    }

    private FenceLoad writeFences(Outcome standing, Consumer<String> progress) throws IOException {
        boolean own = standing == Outcome.DUPLICATE || target.wrote(saved.id);
        boolean old = target.status.getSnapshot() - backup.snapshot() >= FenceRules.DELETION_MICROS;
        var restore = FenceRestore.newBuilder()
                .setBackup(saved.id)
                .addAllAncestors(saved.ancestors)
                .setTarget(target.id)
                .setRevive(overruled.contains(Cause.FORGOTTEN))
                .setOwn(own)
                .setOutdated(standing == Outcome.CONFLICT || (old && (own || !target.isEmpty())));
        // A space that had only fences when it left 0.6.0 has no trace of that time, but the file's fleet has.
        boolean mayHaveUnnotedFences = !own && saved.unnotedUntil > 0 && !overruled.contains(Cause.UNORDERED_SPACE);
        long fencesUnnotedUntil = Math.max(unnotedUntil, mayHaveUnnotedFences ? backup.snapshot() : 0);
        return new RestoredFences(client.fences(), restore.build(), fencesUnnotedUntil, leftOut::add)
                .write(saved.fences, progress);
    }

    /** See {@code Forget.asks}. */
    private Outcome askStanding() {
        var answer = new CompletableFuture<Outcome>();
        var tally = new Tally(client);
        send(
                tally,
                List.of(about(
                        withOrigin(StoredObject.getDefaultInstance()),
                        Forget.newBuilder().setAsks(true))),
                (write, result) -> answer.complete(result.outcome()));
        tally.finish();
        return answer.join();
    }

    private static Write about(StoredObject origin, Forget.Builder forget) {
        return Write.newBuilder()
                .setOp(Write.Op.FORGET)
                .setForget(forget.setGoneSeconds(Limits.TTL_SECONDS).setRestored(origin))
                .build();
    }

    /** Tells every part of every shard that the backup is whole. Returns whether any has kept objects that may have ended. */
    private boolean conclude(StoredObject origin) {
        var doubts = new AtomicBoolean();
        LastPass.run(parts -> {
            List<Write> writes =
                    parts.stream().map(part -> about(origin, part.toBuilder())).toList();
            Queue<Integer> longer = new ConcurrentLinkedQueue<>();
            var tally = new Tally(client);
            send(tally, writes, (write, result) -> {
                boolean disputed = result.reason() == WriteDetail.Reason.DISPUTED;
                doubts.compareAndSet(false, disputed);
                if (result.isApplied() || disputed) {
                    longer.add(write.getForget().getShard());
                }
            });
            tally.finish();
            return List.copyOf(longer);
        });
        return doubts.get();
    }

    /** Names the objects that the file lacks, and that may be from backups or from a cluster which it descends from. */
    private void nameLacking(boolean doubtsOwn, Consumer<String> progress) throws IOException {
        Lineage lineage = saved.lineage();
        Set<String> ids = new HashSet<>();
        Backups.scan(
                client::export,
                part -> part.getObjectsList().stream()
                        .filter(each -> each.getPlaced() || Restores.isMarked(each))
                        .filter(each -> !each.getSourcesList().contains(saved.id)
                                && !each.getPartialSourcesList().contains(saved.id))
                        .filter(each -> lineage.doubtsAny(each.getSourcesList())
                                || lineage.doubtsAny(each.getPartialSourcesList())
                                || ((doubtsOwn || (unnotedUntil > 0 && each.getReported() <= unnotedUntil))
                                        && Restores.wasPresentBefore(
                                                backup.snapshot(), each, target.status.getSnapshot()))
                                || ((returns || unnotedUntil > 0)
                                        && Restores.isMarked(each)
                                        && each.getSourcesCount() == 0))
                        .forEach(each -> ids.add(each.getId())),
                progress);
        saved.parts.read(part -> part.getObjectsList().forEach(each -> ids.remove(each.getId())));
        ids.forEach(id -> leftOut.add(new LeftOut(Cause.LACKING, id)));
    }

    /** Nothing shows whether another cluster's snapshots or its clocks were right, unless the snapshots are still to come. */
    private boolean mayHaveExpired(StoredObject object) {
        long now = target.status.getSnapshot();
        return Math.abs(backup.clockGapMicros()) > ClockGap.AGREEING_MICROS
                && backup.cluster() != target.cluster
                && backup.snapshot() <= now
                && object.getExpires() != 0
                && (object.getExpires() > now) != (object.getExpires() - backup.clockGapMicros() > now);
    }

    private StoredObject.Builder dated(StoredObject stored) {
        return stored.toBuilder().setExported(backup.snapshot()).setClockGapMicros(backup.clockGapMicros());
    }

    private StoredObject withOrigin(StoredObject object) {
        return dated(object)
                .setCluster(backup.cluster())
                .setBackup(saved.id)
                .addAllAncestors(saved.ancestors)
                .setTarget(target.id)
                .setRevive(overruled.contains(Cause.FORGOTTEN))
                .build();
    }

    private void write(Tally tally, List<StoredObject> objects) {
        send(tally, validWrites(objects, leftOut::add), (write, result) -> {
            if (result.outcome() == Outcome.CONFLICT) {
                onConflict(write.getStored(), result);
            } else if (result.outcome() == Outcome.INVALID) {
                leftOut.add(new LeftOut(Cause.INVALID, write.getId(), result.error()));
            }
        });
    }

    /** Sends a tenth of a second's worth at a time, so that no write waits long for the space's rate. */
    private void send(Tally tally, List<Write> writes, BiConsumer<Write, WriteResult> settled) {
        for (List<Write> some :
                Iterables.partition(writes, (int) Math.max(1, Math.min(writes.size(), target.pace.getRate() / 10)))) {
            target.pace.acquire(some.size());
            tally.write(some, index -> name(some.get(index)), results -> {
                for (int index = 0; index < results.size(); index++) {
                    settled.accept(some.get(index), results.get(index));
                }
            });
        }
    }

    private void onConflict(StoredObject object, WriteResult result) {
        if (result.reason() == WriteDetail.Reason.FORGOTTEN) {
            leftOut.add(new LeftOut(object.getRevive() ? Cause.REUSED : Cause.FORGOTTEN, object.getId()));
        } else if (result.reason() == WriteDetail.Reason.DISPUTED) {
            leftOut.add(new LeftOut(Cause.DISPUTED, object.getId()));
        } else if (object.getInsist()) {
            leftOut.add(new LeftOut(Cause.TOO_MANY_MARKS, object.getId()));
        } else if (overruled.contains(Cause.MARKS_IN_DOUBT)) {
            toInsistOn.add(object);
        } else {
            leftOut.add(new LeftOut(Cause.MARKS_IN_DOUBT, object.getId()));
        }
    }

    private static String name(Write write) {
        return write.hasForget() ? "The end of the restore" : "Object " + BadInput.quote(write.getId());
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
}

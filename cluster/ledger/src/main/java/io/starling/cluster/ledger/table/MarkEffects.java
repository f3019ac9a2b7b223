package io.starling.cluster.ledger.table;

import io.starling.api.rows.FieldSet;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail.Reason;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowResult;
import io.starling.cluster.rows.RowRule;
import io.starling.model.Ages;
import io.starling.model.FieldRules;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import io.starling.model.Ranges;
import io.starling.model.WriteRules;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a mark means. Each method takes the slot of the row's id, or {@link IdIndex#ABSENT}. */
final class MarkEffects {
    /** Rounds a snapshot up. It is part of the disk format. */
    private static final long ABOUT_AN_HOUR = (1L << 32) - 1;

    /** A rounded renewal lasts at most one such part longer. It is part of the disk format. */
    private static final int PARTS_OF_A_RENEWAL = 16;

    private final Exceptions exceptions;
    private final @Nullable ShardWatcher watcher;

    /** The expiry is the earliest among the marks that it added or renewed. */
    private record Verdict(Outcome outcome, Reason reason, long expires) {
        static Verdict of(Outcome outcome) {
            return new Verdict(outcome, Reason.NO_REASON, ObjectState.NEVER);
        }
    }

    private record Spared(boolean drops, boolean expiry) {
        static final Spared NOTHING = new Spared(false, false);
    }

    MarkEffects(Exceptions exceptions, @Nullable ShardWatcher watcher) {
        this.exceptions = exceptions;
        this.watcher = watcher;
    }

    void mark(Table table, int found, Row row, byte[] bytes) {
        Mark mark = row.payload(bytes, Mark.parser());
        KeyedMark keyed = KeyedMark.of(table, row, bytes, mark);
        if (keyed == null) {
            answer(table, mark, markOnce(table, found, row, bytes, mark, null, Spared.NOTHING), table.snapshot);
            return;
        }
        MarkKeys.FirstUse first = keyed.earlierUse();
        if (first == null) {
            Verdict verdict = markOnce(table, found, row, bytes, mark, keyed.name, Spared.NOTHING);
            if (verdict.outcome != Outcome.REFUSED) {
                keyed.remember(verdict.outcome, verdict.reason, verdict.expires);
            }
            answer(table, mark, verdict, table.snapshot);
        } else if (first.operation() == MarkKeys.ANY_OPERATION && row.follows(RowRule.BARE_KEYS_ARE_UNKNOWN)) {
            if (row.follows(RowRule.EARLY_REPEATS) && holdsFor(first, table, found, row, mark)) {
                answer(table, mark, new Verdict(first.outcome(), Reason.FILTER, ObjectState.NEVER), first.snapshot());
            } else {
                exceptions.give(Outcome.UNKNOWN, 0);
            }
        } else if (keyed.isRetryOf(first)) {
            answer(table, mark, new Verdict(first.outcome(), first.reason(), keyed.expiryOf(first)), first.snapshot());
        } else {
            exceptions.invalid(RowResult.Fault.KEY_REUSED);
        }
    }

    /** A key of format 1 does not tell its mark. Returns whether its outcome is true of this one, be that the retry or another. */
    private static boolean holdsFor(MarkKeys.FirstUse first, Table table, int found, Row row, Mark mark) {
        if (!mark.getHolder().isEmpty() || row.ttlMicros != 0 || FieldRules.changesFields(mark)) {
            return false; // That format had none of these.
        }
        var labels = new LabelDraft(table.labels(found));
        return switch (first.outcome()) {
            case APPLIED ->
                labels.heldBy("").containsAll(mark.getAddList())
                        && mark.getDropList().stream().noneMatch(labels.holders()::containsKey);
            case CONFLICT -> mark.hasCondition();
            default -> labels.markCount() + mark.getAddCount() - mark.getDropCount() > Limits.TAGS;
        };
    }

    private void answer(Table table, Mark mark, Verdict verdict, long snapshot) {
        switch (verdict.outcome) {
            case REFUSED -> exceptions.refuse();
            case INVALID ->
                exceptions.invalid(
                        mark.getSetFieldsCount() == 0
                                ? RowResult.Fault.TOO_MANY_MARKS
                                : RowResult.Fault.TOO_MANY_FIELDS);
            case CONFLICT -> exceptions.conflict(verdict.reason, snapshot);
            default -> {
                if (!mark.getHolder().isEmpty() && verdict.expires != ObjectState.NEVER) {
                    exceptions.held(snapshot, verdict.expires);
                } else if (snapshot != table.snapshot) {
                    exceptions.give(Outcome.APPLIED, snapshot);
                }
            }
        }
    }

    /**
     * @param name under which its key would be kept, if it has one
     * @param spared which of its effects must leave nothing that would set its object's labels apart from others'
     */
    private Verdict markOnce(
            Table table, int found, Row row, byte[] bytes, Mark mark, byte @Nullable [] name, Spared spared) {
        boolean sparing = spared.drops;
        int keyWeight = name == null ? 0 : Growth.weightOfKey(name.length);
        long keyRoom = name == null ? 0 : Growth.roomForKey(table, row, name);
        boolean present = table.isPresent(found);
        var labels = new LabelDraft(table.labels(found));
        Filter condition = mark.getCondition();
        boolean matches = labels.matches(condition)
                && (!condition.hasMaxAgeSeconds() || (present && isYoung(table, found, condition)))
                && (condition.getWhereCount() == 0
                        || new Ranges(condition).holdFor(table.fields.read(found, new FieldSet())));
        Reason obstacle = obstacle(row, mark, labels, present, matches);
        if (obstacle != Reason.NO_REASON) {
            return Growth.allowsKey(table, row, keyRoom)
                    ? new Verdict(Outcome.CONFLICT, obstacle, ObjectState.NEVER)
                    : Verdict.of(Outcome.REFUSED);
        }
        int marksBefore = labels.markCount();
        boolean drops = mark.getDropCount() + mark.getDropFieldsCount() > 0;
        if (sparing) {
            labels.forgetDrops();
        }
        List<String> taken = mark.getRenew() ? renewed(mark, labels) : mark.getAddList();
        if (row.follows(RowRule.PROVED_RESTORES) && !sparing) {
            labels.settleAfter(table.losses.changeTime(), mark, taken);
        }
        Set<String> unnoted = row.follows(RowRule.BACKUPS_JOIN) ? labels.takeOver(mark, taken) : Set.of();
        labels.spellOutVersions(table.versions.of(Versions.Part.MARKS, found));
        if (drops) {
            labels.noteFieldDrops(mark.getDropFieldsList());
            labels.drop(mark.getDropList(), mark.getHolder());
            labels.keepFrom(present ? 0 : table.snapshot | (sparing ? ABOUT_AN_HOUR : 0));
        }
        boolean addsNothing = mark.getRenew() || (mark.getAddCount() == 0 && labels.markCount() < marksBefore);
        long due = expiry(row, table.markClock.timeAt(table.snapshot));
        due = spared.expiry ? roundedUp(due, row.ttlMicros) : due;
        List<String> granted = mark.getRenew() ? renewed(mark, labels) : mark.getAddList();
        long expires = table.markClock.snapshotAt(
                mark.getRenew() ? labels.renew(granted, due) : labels.add(granted, mark.getHolder(), due));
        Version ofReport = found == IdIndex.ABSENT
                ? Version.NONE
                : table.pages.record(found).version();
        granted.forEach(each -> labels.raiseVersion(each, ofReport));
        Version newest = labels.takeNewestVersion();
        if (row.follows(RowRule.ENDED_MARKS_ARE_NOTED)) {
            noteEnds(mark, labels, present, expires);
            labels.endedMarks().removeAll(unnoted);
        }
        MarkFields fields = table.fields.ofMarks(FieldRules.changesFields(mark) ? found : IdIndex.ABSENT);
        int fieldsBefore = fields.count();
        fields.apply(mark, ofReport);
        labels.noteChanges(mark, granted, table.losses.changeTime());
        if (FieldRules.changesFields(mark)) {
            labels.keepTimesOf(fields.names());
        }
        addsNothing |= mark.getAddCount() == 0 && fields.count() < fieldsBefore;
        if (labels.markCount() > Limits.TAGS || fields.count() > Limits.FIELDS) {
            return Verdict.of(Growth.allowsKey(table, row, keyRoom) ? Outcome.INVALID : Outcome.REFUSED);
        }
        LabelSet after = labels.build();
        long fieldsWeight = table.fields.marked.weightOfChange(found, fields.values());
        boolean fits = Growth.allows(table, found, row, after, keyRoom + fieldsWeight);
        // A release that frees a mark always has room for its key: there are no more of those than there were marks.
        boolean allowed = (name != null && WriteRules.isKeyedRelease(mark))
                ? labels.markCount() < marksBefore
                        || (Growth.allows(table, found, row, after, 0) && Growth.allowsIdleRelease(table, row, keyRoom))
                : fits || (addsNothing && fieldsWeight == 0 && Growth.allowsRelease(table, row, keyWeight));
        if (!allowed) {
            return Verdict.of(Outcome.REFUSED);
        }
        if (!fits && row.follows(RowRule.WEIGHED_RELEASES) && !Growth.allowsTraces(table, found, row, after)) {
            boolean rounds = mark.getRenew()
                    && row.ttlMicros != 0
                    && row.follows(RowRule.ROUNDED_RENEWALS)
                    && !Growth.partsCheaply(table, found, after);
            if (spared.equals(Spared.NOTHING) && (drops || rounds)) {
                return markOnce(table, found, row, bytes, mark, name, new Spared(drops, rounds));
            } else if (!Growth.allowsParting(table, found, row, after, mark.getRenew(), marksBefore)) {
                return Verdict.of(Outcome.REFUSED);
            }
        }
        int slot = table.slotFor(found, row, bytes);
        table.noteOwnWrite(slot);
        boolean otherFields = FieldRules.changesFields(mark) && fields.saveTo(table.fields.marked, slot);
        if (table.setLabels(slot, after) || otherFields) {
            table.tellLabels(slot, table.snapshot, watcher);
        }
        if (after.hasMarks()) {
            table.beforeChange(slot);
            table.versions.set(Versions.Part.MARKS, slot, newest);
        }
        return new Verdict(Outcome.APPLIED, Reason.NO_REASON, expires);
    }

    /**
     * A backup may hold a mark that this one ends without taking it away: its holder has released it while another had
     * the name, or it expires sooner now. An expiry leaves no trace when it comes, so the name is noted here.
     */
    private static void noteEnds(Mark mark, LabelDraft labels, boolean present, long expires) {
        labels.noteDrops(mark.getDropList());
        if (!mark.getRenew() && expires != ObjectState.NEVER) {
            labels.noteDrops(mark.getAddList());
            labels.keepFrom(present ? 0 : expires);
        }
    }

    /** The condition sees the labels of an absent object too, so that its claim can be renewed or released. */
    private static Reason obstacle(Row row, Mark mark, LabelDraft labels, boolean present, boolean matches) {
        boolean claims = row.follows(RowRule.ABSENT_CLAIMS_RENEW)
                ? !mark.getRenew() && !labels.hasMarks(mark.getAddList())
                : mark.getAddCount() > 0;
        boolean held =
                row.follows(RowRule.CLAIMS_NEED_PRESENCE) && !mark.getHolder().isEmpty();
        if (claims && (held || mark.hasCondition()) && !present) {
            return Reason.ABSENT;
        } else if (!matches) {
            return Reason.FILTER;
        } else if (mark.getRenew()) {
            List<String> renewed = renewed(mark, labels);
            return !renewed.isEmpty() && labels.heldBy(mark.getHolder()).containsAll(renewed)
                    ? Reason.NO_REASON
                    : Reason.HOLDER;
        }
        return labels.isAnyAnothers(mark.getAddList(), mark.getHolder()) ? Reason.HOLDER : Reason.NO_REASON;
    }

    /** For a mark without a key: whether any mark would last longer, or still be there, had it applied at that time. */
    static boolean lacksRenewal(Table table, int found, Row row, byte[] bytes, long tried) {
        Mark mark = row.payload(bytes, Mark.parser());
        if (mark.getDropCount() > 0 || !mark.getRenew()) {
            return mark.getDropCount() > 0;
        }
        var labels = new LabelDraft(table.labels(found));
        List<String> names = renewed(mark, labels);
        boolean held = !names.isEmpty() && labels.heldBy(mark.getHolder()).containsAll(names);
        return held
                ? labels.renew(names, 0) < expiry(row, table.markClock.timeAt(tried))
                : table.markExpiry.recent.mayHave(found, mark, tried);
    }

    private static boolean isYoung(Table table, int slot, Filter condition) {
        return Ages.allow(condition, ObjectRecord.taken(table.pages.chunk(slot), table.pages.at(slot)), table.snapshot);
    }

    private static List<String> renewed(Mark mark, LabelDraft labels) {
        return mark.getAddCount() > 0 ? mark.getAddList() : labels.heldBy(mark.getHolder());
    }

    private static long roundedUp(long expires, long ttlMicros) {
        return expires | (Long.highestOneBit(Math.max(1, ttlMicros / PARTS_OF_A_RENEWAL)) - 1);
    }

    private static long expiry(Row row, long from) {
        return row.ttlMicros == 0 ? ObjectState.NEVER : from + row.ttlMicros;
    }
}

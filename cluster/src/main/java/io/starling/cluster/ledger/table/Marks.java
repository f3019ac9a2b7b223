package io.starling.cluster.ledger.table;

import io.starling.api.v1.Mark;
import io.starling.api.v1.Outcome;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.rows.Ids;
import io.starling.cluster.ledger.rows.Row;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import org.jspecify.annotations.Nullable;

/** What a mark means. Each method takes the slot of the row's id, or {@link IdIndex#ABSENT}. */
final class Marks {
    private final Outcomes outcomes;
    private final @Nullable ShardWatcher watcher;

    Marks(Outcomes outcomes, @Nullable ShardWatcher watcher) {
        this.outcomes = outcomes;
        this.watcher = watcher;
    }

    void mark(Table table, int found, Row row, byte[] bytes) {
        Mark mark = row.payload(bytes, Mark.parser());
        byte[] name = MarkKeys.name(bytes, row.idOffset, row.idLength, mark.getKeyBytes());
        long operation = row.old
                ? MarkKeys.ANY_OPERATION
                : Ids.longHash(bytes, row.payloadOffset, row.payloadLength, row.ttlMicros) | 1;
        MarkKeys.Claim claim = table.keys.find(name, table.snapshot);
        if (claim == null) {
            Outcome outcome = markOnce(table, found, row, bytes, mark, Growth.weightOfKey(name.length));
            if (outcome == Outcome.REFUSED) {
                outcomes.refuse();
                return;
            }
            claim = new MarkKeys.Claim(table.snapshot, outcome, operation);
            table.keys.add(name, claim);
        } else if (!row.old && claim.operation() != operation && claim.operation() != MarkKeys.ANY_OPERATION) {
            outcomes.invalid("key was used for a different mark on this object in the last ten minutes;"
                    + " give each operation a key of its own");
            return;
        }
        if (claim.outcome() == Outcome.INVALID) {
            outcomes.invalid("add would take the object over the limit of " + Limits.TAGS + " marks; drop some first");
        } else if (claim.outcome() != Outcome.APPLIED || claim.snapshot() != table.snapshot) {
            outcomes.give(claim.outcome(), claim.snapshot());
        }
    }

    /** The condition sees the labels of an absent object too, so that its claim can be renewed or released. */
    private Outcome markOnce(Table table, int found, Row row, byte[] bytes, Mark mark, int keyWeight) {
        boolean present = table.isPresent(found);
        var labels = new LabelDraft(table.labels(found));
        boolean addsNothing =
                row.mayRenewAbsent ? labels.marks.keySet().containsAll(mark.getAddList()) : mark.getAddCount() == 0;
        boolean claimsTheAbsent = mark.hasCondition() && !addsNothing && !present && !row.old;
        if (claimsTheAbsent || !labels.matches(mark.getCondition())) {
            return Growth.allowsKey(table, row, keyWeight) ? Outcome.CONFLICT : Outcome.REFUSED;
        }
        boolean releases = labels.marks.keySet().removeAll(mark.getDropList()) && mark.getAddCount() == 0;
        long expires = row.ttlMicros == 0 ? ObjectState.NEVER : table.snapshot + row.ttlMicros;
        mark.getAddList().forEach(added -> labels.marks.put(added, expires));
        if (labels.marks.size() > Limits.TAGS) {
            return Growth.allowsKey(table, row, keyWeight) ? Outcome.INVALID : Outcome.REFUSED;
        }
        if (mark.getDropCount() > 0 && !row.old) {
            labels.noteDrops(mark.getDropList());
            labels.keepFrom(present ? 0 : table.snapshot);
        }
        LabelSet after = labels.build();
        if (!Growth.allows(table, found, row, after, keyWeight)
                && !(releases && Growth.allowsRelease(table, row, keyWeight))) {
            return Outcome.REFUSED;
        }
        table.relabel(table.slotFor(found, row, bytes), after, table.snapshot, watcher);
        return Outcome.APPLIED;
    }
}

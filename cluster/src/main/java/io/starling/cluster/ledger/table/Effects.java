package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.starling.api.v1.Filter;
import io.starling.api.v1.Mark;
import io.starling.api.v1.MarkKey;
import io.starling.api.v1.Member;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.cluster.feed.ShardWatcher;
import io.starling.cluster.ledger.rows.Labels;
import io.starling.cluster.ledger.rows.Malformed;
import io.starling.cluster.ledger.rows.Row;
import io.starling.cluster.wire.RowResult;
import io.starling.model.Limits;
import io.starling.model.ObjectState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What each write means. The result depends on nothing but the table, the row and its snapshot. */
final class Effects {
    /** The rows of the present entry that were not simply applied. */
    final List<RowResult> exceptions = new ArrayList<>();

    private final @Nullable ShardWatcher watcher;

    /** The array that the rows' offsets refer to. */
    private byte[] bytes = new byte[0];

    private int rowNumber;

    Effects(@Nullable ShardWatcher watcher) {
        this.watcher = watcher;
    }

    void readFrom(byte[] rows) {
        bytes = rows;
    }

    void nextEntry() {
        exceptions.clear();
        rowNumber = 0;
    }

    /** Applies the entry's next row, whose id has this slot or is {@link IdIndex#ABSENT}. */
    void apply(Table table, int slot, Row row) {
        try {
            switch (row.op) {
                case Write.Op.UPDATE_VALUE -> update(table, slot, row);
                case Write.Op.REMOVE_VALUE -> remove(table, slot, row);
                case Write.Op.MARK_VALUE -> mark(table, slot, row);
                default -> restore(table, slot, row);
            }
        } catch (Malformed e) {
            invalid(String.valueOf(e.getMessage()));
        }
        rowNumber++;
    }

    private void update(Table table, int found, Row row) {
        if (!isNewer(table, found, row.epoch, row.seq)) {
            return;
        }
        int slot = slotFor(table, found, row);
        boolean labelsChanged = row.hasPayload && retag(table, slot, row);
        long expires = row.ttlMicros == 0 ? ObjectState.NEVER : table.snapshot + row.ttlMicros;
        place(table, slot, row, table.snapshot, expires, labelsChanged);
    }

    private boolean retag(Table table, int slot, Row row) {
        int labels = table.pages.getInt(slot, Pages.LABELS);
        if (table.labelSets.hasTags(labels, bytes, row.payloadOffset, row.payloadLength)) {
            return false;
        }
        ByteString tags = ByteString.copyFrom(bytes, row.payloadOffset, row.payloadLength);
        return table.setLabels(slot, tags.concat(table.labelSets.marks(labels)));
    }

    private void place(Table table, int slot, Row row, long reported, long expires, boolean labelsChanged) {
        Pages pages = table.pages;
        boolean wasPresent = pages.isPresent(slot, table.snapshot);
        int oldLonE7 = pages.getInt(slot, Pages.LON);
        int oldLatE7 = pages.getInt(slot, Pages.LAT);
        pages.place(slot, row, reported, expires);
        if (watcher == null) {
            return;
        }
        if (expires > table.snapshot) {
            watcher.placed(table.key(slot), labelsChanged, wasPresent, oldLonE7, oldLatE7);
        } else if (wasPresent) {
            watcher.removed(table.key(slot), oldLonE7, oldLatE7);
        }
    }

    private void remove(Table table, int found, Row row) {
        if (isNewer(table, found, row.epoch, row.seq)) {
            int slot = slotFor(table, found, row);
            table.setLabels(slot, ByteString.EMPTY);
            unplace(table, slot, row, table.snapshot);
        }
    }

    private void unplace(Table table, int slot, Row row, long reported) {
        Pages pages = table.pages;
        boolean wasPlaced = pages.state(slot) == Pages.PLACED;
        pages.unplace(slot, row, reported);
        if (wasPlaced && watcher != null) {
            watcher.removed(table.key(slot), pages.getInt(slot, Pages.LON), pages.getInt(slot, Pages.LAT));
        }
    }

    private void mark(Table table, int found, Row row) {
        Mark mark = payload(row, Mark.parser());
        byte[] name = Claims.name(bytes, row.idOffset, row.idLength, mark.getKeyBytes());
        Claims.Claim claim = table.claims.find(name, table.snapshot);
        if (claim == null) {
            claim = new Claims.Claim(table.snapshot, markOnce(table, found, row, mark));
            table.claims.add(name, claim);
        }
        if (claim.outcome() == Outcome.INVALID) {
            invalid("add would take the object over the limit of " + Limits.TAGS + " marks; drop some first");
        } else if (claim.outcome() != Outcome.APPLIED || claim.snapshot() != table.snapshot) {
            exceptions.add(result(claim.outcome(), claim.snapshot()).build());
        }
    }

    /** The condition sees the labels of an expired object too, since they stay. */
    private Outcome markOnce(Table table, int found, Row row, Mark mark) {
        Member before = Labels.decode(found == IdIndex.ABSENT ? ByteString.EMPTY : table.labels(found));
        if (!matches(mark.getCondition(), before)) {
            return Outcome.CONFLICT;
        }
        Set<String> marks = new HashSet<>(before.getMarksList());
        mark.getDropList().forEach(marks::remove);
        marks.addAll(mark.getAddList());
        if (marks.size() > Limits.TAGS) {
            return Outcome.INVALID;
        }
        int slot = slotFor(table, found, row);
        boolean changed = table.setLabels(slot, Labels.encode(before.getTagsList(), marks));
        if (changed && watcher != null && table.pages.isPresent(slot, table.snapshot)) {
            watcher.placed(table.key(slot), true, true, table.lonE7(slot, table.snapshot), table.latE7(slot));
        }
        return Outcome.APPLIED;
    }

    private static boolean matches(Filter filter, Member object) {
        Set<String> labels = new HashSet<>(object.getTagsList());
        labels.addAll(object.getMarksList());
        return labels.containsAll(filter.getAllList())
                && (filter.getAnyCount() == 0 || filter.getAnyList().stream().anyMatch(labels::contains))
                && filter.getNoneList().stream().noneMatch(labels::contains);
    }

    private void restore(Table table, int found, Row row) {
        StoredObject stored = payload(row, StoredObject.parser());
        if (stored.hasKey()) {
            restoreKey(table, row, stored.getKey());
            return;
        }
        // An object that has never reported is older than any report.
        if (!isNewer(table, found, stored.hasSeq() ? stored.getEpoch() : -1, stored.getSeq())) {
            return;
        }
        int slot = slotFor(table, found, row);
        boolean labelsChanged = table.setLabels(slot, Labels.encode(stored.getTagsList(), stored.getMarksList()));
        row.epoch = stored.getEpoch();
        row.seq = stored.getSeq();
        long reported = Math.min(stored.getReported(), table.snapshot);
        if (stored.getPlaced()) {
            row.lonE7 = stored.getLonE7();
            row.latE7 = stored.getLatE7();
            row.speedMicros = stored.hasSpeedMicros() ? stored.getSpeedMicros() : ObjectState.NO_SPEED;
            row.headingE7 = stored.hasHeadingE7() ? stored.getHeadingE7() : ObjectState.NO_HEADING;
            long expires = stored.getExpires() == 0 ? ObjectState.NEVER : stored.getExpires();
            place(table, slot, row, reported, expires, labelsChanged);
        } else if (stored.hasSeq()) {
            unplace(table, slot, row, reported);
        }
    }

    private void restoreKey(Table table, Row row, MarkKey key) {
        Malformed.unless(key.getOutcome() != Outcome.UNRECOGNIZED, "a key's outcome is out of range");
        byte[] name = Claims.name(bytes, row.idOffset, row.idLength, key.getKeyBytes());
        Claims.Claim known = table.claims.find(name, table.snapshot);
        if (known == null) {
            table.claims.add(name, new Claims.Claim(Math.min(key.getSnapshot(), table.snapshot), key.getOutcome()));
        } else {
            exceptions.add(result(Outcome.DUPLICATE, known.snapshot()).build());
        }
    }

    /** Whether a report is newer than the stored one. If not, this gives it its outcome. */
    private boolean isNewer(Table table, int slot, long epoch, long seq) {
        Pages pages = table.pages;
        if (slot == IdIndex.ABSENT || pages.state(slot) == Pages.UNREPORTED) {
            return true;
        }
        long storedEpoch = pages.getLong(slot, Pages.EPOCH);
        long storedSeq = pages.getLong(slot, Pages.SEQ);
        if (epoch > storedEpoch || (epoch == storedEpoch && seq > storedSeq)) {
            return true;
        }
        var result = epoch == storedEpoch && seq == storedSeq
                ? result(Outcome.DUPLICATE, pages.getLong(slot, Pages.REPORTED))
                : result(Outcome.SUPERSEDED, table.snapshot)
                        .setEpoch(storedEpoch)
                        .setSeq(storedSeq);
        exceptions.add(result.build());
        return false;
    }

    private int slotFor(Table table, int found, Row row) {
        return found != IdIndex.ABSENT ? found : table.add(bytes, row.idOffset, row.idLength);
    }

    private <T> T payload(Row row, Parser<T> parser) {
        try {
            return parser.parseFrom(bytes, row.payloadOffset, row.payloadLength);
        } catch (InvalidProtocolBufferException e) {
            throw new Malformed("a row's payload cannot be read", e);
        }
    }

    /** Gives the entry's next row that outcome. */
    void invalid(String error) {
        exceptions.add(result(Outcome.INVALID, 0).setError(error).build());
    }

    private RowResult.Builder result(Outcome outcome, long snapshot) {
        return RowResult.newBuilder().setRow(rowNumber).setOutcome(outcome).setSnapshot(snapshot);
    }
}

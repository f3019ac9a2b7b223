package io.starling.client.internal.writes;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Tags;
import io.starling.api.v1.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The live writes that were given up, and that no later write has made good. No node may have seen them, or only one that nobody
 * hears, so the client must say that results lack them. Like a node's tickets, they lapse when nobody tries them again.
 *
 * <p>The cluster may well have them: from an earlier attempt, from another sender, or because they change nothing. Only a node
 * can find that out, so they are {@linkplain Handover handed over} to one, as far as there is room.
 */
final class DroppedWrites {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A write lapses after so many, which is just over the 10 s that its sender has for a retry. */
    private static final int PERIODS = 41;

    private static final int LEAST_SLOTS = 1024;
    private static final int SLOT_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    // A write makes good the older ones to its object that have its own rank, or a lower one.
    private static final int REPORT = 0;
    private static final int REPORT_WITH_TAGS = 1;
    private static final int REMOVAL = 2;

    /** In place of a rank. A report's fields are missing apart from the rest of it, until later ones or a removal. */
    private static final int FIELDS = 3;

    private static final int RANK_BITS = 2;
    private static final int TOGETHER = 64;

    private static final int MOST_TAGS_BYTES = 8 << 20;
    private static final int BYTES_PER_TAGS = 100;

    /** Kept so that the compiler cannot drop the reads that make it. */
    long fetched;

    private final int[] homes = new int[TOGETHER];
    private final int mostSlots;
    private final long startNanos;

    /** For each slot a key and the highest seq that was dropped under it. Probing is linear. */
    private long[] entries = {};

    /** For each slot the period of its last drop. It is 0 if the slot is free, and 1 once the write is made good. */
    private int[] droppedIn = {};

    /** For each slot the number from 1 of its highest seq's tags, if there was room for them. References would keep the collector busy. */
    private int[] tags = {};

    private final List<Tags> distinctTags = new ArrayList<>();
    private final Map<ByteString, Integer> numbersOfTags = new HashMap<>();
    private int tagsBytes;
    private Handover overtaken = new Handover();
    private Handover sent = new Handover();
    /** An overload drops far more of these, so they have a room of their own. */
    private Handover unsent = new Handover();

    private Handover offered = new Handover();
    private int used;

    /** A bit for each that any slot has had. */
    private int ranks;

    /** How many are missing from each of the last periods, as a ring, and from all. */
    private final int[] missingFrom = new int[PERIODS];

    private long missing;
    private long missingSinceNanos;
    private long triedNanos;
    private int period = PERIODS + 1;

    DroppedWrites(int mostBytes, long nowNanos) {
        mostSlots = Math.max(LEAST_SLOTS, Integer.highestOneBit(mostBytes / SLOT_BYTES));
        startNanos = nowNanos;
    }

    /** No missing write was dropped longer ago than this. It is 0 only if none is missing. */
    long ageNanos(long nowNanos) {
        lapse(nowNanos);
        if (missing == 0 && used > 0) {
            allocate(0);
            distinctTags.clear();
            numbersOfTags.clear();
            ranks = 0;
            tagsBytes = 0;
            overtaken = new Handover();
            sent = new Handover();
            unsent = new Handover();
            offered = new Handover();
        }
        return missing == 0 ? 0 : Math.min(nowNanos - missingSinceNanos + PERIOD_NANOS, PERIODS * PERIOD_NANOS);
    }

    /** No missing write was first tried before this. It is never if none is missing. */
    long triedNanos() {
        return missing == 0 ? Batch.NEVER : triedNanos;
    }

    void add(Submission submission, int index, boolean wasSent, long firstTriedNanos, long nowNanos) {
        lapse(nowNanos);
        triedNanos = Math.min(triedNanos(), firstTriedNanos);
        Handover own = wasSent ? sent : unsent;
        Handover handover = own.hasRoom() ? own : null;
        if (handover != null) {
            handover.add(Packing.spelled(submission.sheet(), index), nowNanos);
        }
        missingSinceNanos = missing == 0 ? nowNanos : missingSinceNanos;
        if (index % TOGETHER == 0 && used > 0) {
            fetch(submission, index, submission.size()); // Its neighbours are likely to follow.
        }
        int rank = rank(submission.sheet(), index);
        boolean hasFields = submission.sheet().has(Columns.FIELD_NAMES, index);
        if (rank != REPORT || !hasFields) { // Whatever makes good its fields also does its place.
            addPart(submission, index, rank, tagsOf(submission.sheet(), index), handover);
        }
        if (hasFields) {
            addPart(submission, index, FIELDS, 0, handover);
        }
    }

    private void addPart(Submission submission, int index, int rank, int ownTags, @Nullable Handover handover) {
        if (4L * used >= 3L * droppedIn.length) {
            makeRoom();
        }
        long key = key(submission, index, rank);
        long seq = submission.sheet().get(Columns.SEQ, index, 0);
        if (handover != null) {
            handover.parts.add(new Handover.Part(key, seq));
        }
        int slot = find(key);
        int newest = ownTags;
        ranks |= 1 << rank;
        if (isMissing(droppedIn[slot])) {
            newest = rank != REPORT_WITH_TAGS || seq > entries[2 * slot + 1] ? newest : tags[slot];
            seq = Math.max(seq, entries[2 * slot + 1]);
            count(droppedIn[slot], -1);
        }
        put(slot, key, seq, period);
        if (rank == REPORT_WITH_TAGS) {
            tags[slot] = newest;
        }
        count(period, 1);
    }

    /** The ledger has these writes, or newer ones. */
    void onSettled(Submission submission, int from, int to) {
        Sheet sheet = submission.sheet();
        for (int index = from; index < to && missing > 0; index++) {
            if ((index - from) % TOGETHER == 0) {
                fetch(submission, index, to);
            }
            long seq = sheet.get(Columns.SEQ, index, 0);
            int own = rank(sheet, index);
            for (int rank = own; rank >= REPORT; rank--) {
                makeGood(submission, index, rank, seq);
            }
            if (own == REMOVAL || sheet.has(Columns.FIELD_NAMES, index)) {
                makeGood(submission, index, FIELDS, seq);
            }
            if (own == REPORT && tagsBytes > 0 && overtaken.hasRoom()) {
                overtake(key(submission, index, REPORT_WITH_TAGS), seq, sheet, index);
            }
        }
    }

    /** Gives the same writes until {@link #onHandedOver}. They stay missing meanwhile. */
    Optional<Handover> toHandOver() {
        if (offered.writes.isEmpty() && !sent.writes.isEmpty()) {
            offered = sent;
            sent = new Handover();
        } else if (offered.writes.isEmpty() && !overtaken.writes.isEmpty()) {
            offered = overtaken;
            overtaken = new Handover();
        } else if (offered.writes.isEmpty() && !unsent.writes.isEmpty()) {
            offered = unsent;
            unsent = new Handover();
        }
        return offered.writes.isEmpty() ? Optional.empty() : Optional.of(offered);
    }

    /** A node keeps results stale for as long as they lack these. One that was dropped anew since then counts for longer. */
    void onHandedOver(Handover some) {
        for (int i = 0; i < some.parts.size() && missing > 0; i++) {
            Handover.Part part = some.parts.get(i);
            if (droppedIn[find(part.key())] <= periodAt(some.droppedNanos)) {
                makeGood(part.key(), part.seq());
            }
        }
        offered = some.equals(offered) ? new Handover() : offered;
    }

    /** Has the cache misses of the next few writes overlap. If each waited for its own, the client could not catch up. */
    private void fetch(Submission submission, int from, int to) {
        int count = Math.min(TOGETHER, to - from);
        for (int i = 0; i < count; i++) {
            homes[i] = home(key(submission, from + i, REPORT));
        }
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += droppedIn[homes[i]] + entries[2 * homes[i]];
        }
        fetched += read;
    }

    private void makeGood(Submission submission, int index, int rank, long seq) {
        if ((ranks >> rank & 1) != 0) {
            makeGood(key(submission, index, rank), seq);
        }
    }

    private void makeGood(long key, long seq) {
        int slot = find(key);
        if (isMissingUpTo(slot, seq)) {
            count(droppedIn[slot], -1);
            droppedIn[slot] = 1;
        }
    }

    /** The later report lends its id and its place, which cannot count under an older seq. */
    private void overtake(long key, long seq, Sheet sheet, int row) {
        int slot = find(key);
        if (isMissingUpTo(slot, seq) && tags[slot] != 0) {
            Write write = Packing.spelled(sheet, row).toBuilder()
                    .setSeq(entries[2 * slot + 1])
                    .setTags(distinctTags.get(tags[slot] - 1))
                    .clearFields()
                    .build();
            overtaken.add(write, startNanos + (droppedIn[slot] - PERIODS) * PERIOD_NANOS - 1);
            overtaken.parts.add(new Handover.Part(key, write.getSeq()));
        }
    }

    private boolean isMissingUpTo(int slot, long seq) {
        return isMissing(droppedIn[slot]) && entries[2 * slot + 1] <= seq;
    }

    private int tagsOf(Sheet sheet, int row) {
        if (rank(sheet, row) != REPORT_WITH_TAGS) {
            return 0;
        }
        ByteString own = WriteRows.text(sheet, Columns.LIST, row);
        int number = numbersOfTags.getOrDefault(own, 0);
        if (number == 0 && tagsBytes < MOST_TAGS_BYTES) {
            try {
                distinctTags.add(Tags.parseFrom(own));
            } catch (InvalidProtocolBufferException unreadable) {
                return 0;
            }
            number = distinctTags.size();
            numbersOfTags.put(own, number);
            tagsBytes += BYTES_PER_TAGS + own.size();
        }
        return number;
    }

    private static int rank(Sheet sheet, int row) {
        if (sheet.get(Columns.KIND, row) == Write.Op.REMOVE_VALUE) {
            return REMOVAL;
        }
        return sheet.has(Columns.LIST, row) ? REPORT_WITH_TAGS : REPORT;
    }

    /** Only the same write again makes good a mark, and only one of the same epoch any other. */
    private static long key(Submission submission, int index, int rank) {
        Sheet sheet = submission.sheet();
        long variant = sheet.get(Columns.KIND, index) == WriteRows.OTHER
                ? ~Integer.toUnsignedLong(WriteRows.spell(sheet, index).hashCode())
                : sheet.get(Columns.EPOCH, index, 0);
        return (submission.idHash(index) + variant * MIXER) << RANK_BITS | rank;
    }

    private boolean isMissing(int droppedPeriod) {
        return droppedPeriod > period - PERIODS;
    }

    private void count(int droppedPeriod, int writes) {
        missingFrom[droppedPeriod % PERIODS] += writes;
        missing += writes;
    }

    private int periodAt(long nanos) {
        return PERIODS + 1 + (int) ((nanos - startNanos) / PERIOD_NANOS);
    }

    private void lapse(long nowNanos) {
        while (period < periodAt(nowNanos)) {
            period++;
            count(period, -missingFrom[period % PERIODS]);
        }
    }

    /** If too many are missing, it forgets which. They still count, until they lapse. */
    private void makeRoom() {
        long[] oldEntries = entries;
        int[] oldPeriods = droppedIn;
        int[] oldTags = tags;
        long kept = Arrays.stream(oldPeriods).filter(this::isMissing).count();
        allocate((int) Math.min(mostSlots, Math.max(LEAST_SLOTS, 4 * Long.highestOneBit(kept))));
        for (int old = 0; old < oldPeriods.length && 2 * kept <= droppedIn.length; old++) {
            if (isMissing(oldPeriods[old])) {
                int slot = find(oldEntries[2 * old]);
                put(slot, oldEntries[2 * old], oldEntries[2 * old + 1], oldPeriods[old]);
                tags[slot] = oldTags[old];
            }
        }
    }

    private void allocate(int slots) {
        entries = new long[2 * slots];
        droppedIn = new int[slots];
        tags = new int[slots];
        used = 0;
    }

    private void put(int slot, long key, long seq, int droppedPeriod) {
        used += droppedIn[slot] == 0 ? 1 : 0;
        entries[2 * slot] = key;
        entries[2 * slot + 1] = seq;
        droppedIn[slot] = droppedPeriod;
    }

    /** All ranks of an object lie together. */
    private int home(long key) {
        return (int) (((key >>> RANK_BITS) * MIXER) >>> Long.numberOfLeadingZeros(droppedIn.length - 1L));
    }

    private int find(long key) {
        int slot = home(key);
        while (droppedIn[slot] != 0 && entries[2 * slot] != key) {
            slot = (slot + 1) & (droppedIn.length - 1);
        }
        return slot;
    }
}

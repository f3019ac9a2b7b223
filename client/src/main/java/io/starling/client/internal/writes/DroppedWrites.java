package io.starling.client.internal.writes;

import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.Write;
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
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    // A write makes good the older ones to its object that have its own rank, or a lower one.
    private static final int REPORT = 0;
    private static final int REPORT_WITH_TAGS = 1;
    private static final int REMOVAL = 2;

    /** In place of a rank. A report's fields are missing apart from the rest of it, until later ones or a removal. */
    private static final int FIELDS = 3;

    private static final int RANK_BITS = 2;
    private static final int TOGETHER = 64;

    // A slot's words: a key, the highest seq that was dropped under it, and the number of that one's tags above its
    // period.
    // The period is that of the last drop. It is 0 if the slot is free, and 1 once the write is made good.
    private static final int WORDS = 3;
    private static final int SEQ = 1;
    private static final int STATE = 2;

    /** Kept so that the compiler cannot drop the reads that make it. */
    long fetched;

    private final int[] homes = new int[TOGETHER];
    private final int mostSlots;
    private final long startNanos;

    private int slots;

    /** All of a slot lies together, so that it is one fetch from memory. Probing is linear. */
    private long[] entries = {};

    private final DistinctTags distinctTags = new DistinctTags();
    private Handover overtaken = new Handover();
    private Handover sent = new Handover();
    /** An overload drops far more of these, so they have a room of their own. */
    private Handover unsent = new Handover();

    private Handover offered = new Handover();
    private int used;

    /** How many are missing from each of the last periods, as a ring, and from all. */
    private final int[] missingFrom = new int[PERIODS];

    private long missing;
    private long missingSinceNanos;
    private long triedNanos;
    private int period = PERIODS + 1;

    DroppedWrites(int mostBytes, long nowNanos) {
        mostSlots = Math.max(LEAST_SLOTS, Integer.highestOneBit(mostBytes / (WORDS * Long.BYTES)));
        startNanos = nowNanos;
    }

    /** No missing write was dropped longer ago than this. It is 0 only if none is missing. */
    long ageNanos(long nowNanos) {
        lapse(nowNanos);
        if (missing == 0 && used > 0) {
            allocate(0);
            distinctTags.clear();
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

    void add(Submission submission, int from, int to, boolean wasSent, long firstTriedNanos, long nowNanos) {
        lapse(nowNanos);
        triedNanos = Math.min(triedNanos(), firstTriedNanos);
        missingSinceNanos = missing == 0 ? nowNanos : missingSinceNanos;
        Sheet sheet = submission.sheet();
        Handover own = wasSent ? sent : unsent;
        for (int index = from; index < to; index++) {
            if ((index - from) % TOGETHER == 0 && used > 0) {
                fetch(submission, index, to);
            }
            Handover handover = own.hasRoom() ? own : null;
            if (handover != null) {
                handover.add(WritePage.spelled(sheet, index), nowNanos);
            }
            int rank = rank(sheet, index);
            long key = key(submission, index);
            long seq = sheet.get(Columns.SEQ, index, 0);
            boolean hasFields = sheet.has(Columns.FIELD_NAMES, index);
            if (rank != REPORT || !hasFields) { // Whatever makes good its fields also does its place.
                addPart(key | rank, seq, rank == REPORT_WITH_TAGS ? distinctTags.numberOf(sheet, index) : 0, handover);
            }
            if (hasFields) {
                addPart(key | FIELDS, seq, 0, handover);
            }
        }
    }

    private void addPart(long key, long seq, int tags, @Nullable Handover handover) {
        // Searches grow long in a table that is over half full.
        if (4L * used >= (slots < mostSlots ? 2L : 3L) * slots) {
            makeRoom();
        }
        if (handover != null) {
            handover.addPart(key, seq);
        }
        int at = find(key);
        boolean older = isMissing(droppedIn(at)) && seq <= entries[at + SEQ];
        if (isMissing(droppedIn(at))) {
            count(droppedIn(at), -1);
        }
        put(at, key, older ? entries[at + SEQ] : seq, (long) (older ? tags(at) : tags) << Integer.SIZE | period);
        count(period, 1);
    }

    /** The ledger has these writes, or newer ones. */
    void onSettled(Submission submission, int from, int to) {
        Sheet sheet = submission.sheet();
        for (int index = from; index < to && missing > 0; index++) {
            if ((index - from) % TOGETHER == 0) {
                fetch(submission, index, to);
            }
            long key = key(submission, index);
            // All that it could make good lies between here and the next free slot.
            for (int at = home(key); droppedIn(at) != 0; at = next(at)) {
                if (entries[at] >>> RANK_BITS == key >>> RANK_BITS
                        && isMissingUpTo(at, sheet.get(Columns.SEQ, index, 0))) {
                    onSettled(at, sheet, index);
                }
            }
        }
    }

    private void onSettled(int at, Sheet sheet, int row) {
        int own = rank(sheet, row);
        int lost = (int) entries[at] & ((1 << RANK_BITS) - 1);
        if (lost == FIELDS ? own == REMOVAL || sheet.has(Columns.FIELD_NAMES, row) : lost <= own) {
            makeGood(at);
        } else if (lost == REPORT_WITH_TAGS && tags(at) != 0 && overtaken.hasRoom()) {
            overtake(at, sheet, row);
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
        } else if (offered.writes.isEmpty() && missing <= unsent.parts.size()) {
            // While more are missing, results are stale anyway, and the next reports make most good without a node.
            offered = unsent.only(part -> isMissingUpTo(find(part.key()), part.seq()));
            unsent = new Handover();
        }
        return offered.writes.isEmpty() ? Optional.empty() : Optional.of(offered);
    }

    /** A node keeps results stale for as long as they lack these. One that was dropped anew since then counts for longer. */
    void onHandedOver(Handover some) {
        for (int i = 0; i < some.parts.size() && missing > 0; i++) {
            Handover.Part part = some.parts.get(i);
            int at = find(part.key());
            if (droppedIn(at) <= periodAt(some.droppedNanos) && isMissingUpTo(at, part.seq())) {
                makeGood(at);
            }
        }
        offered = some.equals(offered) ? new Handover() : offered;
    }

    /** Has the cache misses of the next few writes overlap. If each waited for its own, the client could not catch up. */
    private void fetch(Submission submission, int from, int to) {
        int count = Math.min(TOGETHER, to - from);
        for (int i = 0; i < count; i++) {
            homes[i] = home(key(submission, from + i));
        }
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += entries[homes[i]] + entries[Math.min(entries.length - 1, homes[i] + 2 * WORDS + STATE)];
        }
        fetched += read;
    }

    private void makeGood(int at) {
        count(droppedIn(at), -1);
        entries[at + STATE] = 1;
    }

    /** The later report lends its id and its place, which cannot count under an older seq. */
    private void overtake(int at, Sheet sheet, int row) {
        distinctTags.get(tags(at)).ifPresent(tags -> {
            Write write = WritePage.spelled(sheet, row).toBuilder()
                    .setSeq(entries[at + SEQ])
                    .setTags(tags)
                    .clearFields()
                    .build();
            overtaken.add(write, startNanos + (droppedIn(at) - PERIODS) * PERIOD_NANOS - 1);
            overtaken.addPart(entries[at], write.getSeq());
        });
    }

    private boolean isMissingUpTo(int at, long seq) {
        return isMissing(droppedIn(at)) && entries[at + SEQ] <= seq;
    }

    private int droppedIn(int at) {
        return (int) entries[at + STATE];
    }

    private int tags(int at) {
        return (int) (entries[at + STATE] >>> Integer.SIZE);
    }

    private static int rank(Sheet sheet, int row) {
        if (sheet.get(Columns.KIND, row) == Write.Op.REMOVE_VALUE) {
            return REMOVAL;
        }
        return sheet.has(Columns.LIST, row) ? REPORT_WITH_TAGS : REPORT;
    }

    /** Only the same write again makes good a mark, and only one of the same epoch any other. A rank goes into its lowest bits. */
    private static long key(Submission submission, int index) {
        Sheet sheet = submission.sheet();
        long variant = sheet.get(Columns.KIND, index) == WriteRows.OTHER
                ? ~Integer.toUnsignedLong(WriteRows.spell(sheet, index).hashCode())
                : sheet.get(Columns.EPOCH, index, 0);
        return (submission.idHash(index) + variant * MIXER) << RANK_BITS;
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
        long[] old = entries;
        long kept = 0;
        for (int at = 0; at < old.length; at += WORDS) {
            kept += isMissing((int) old[at + STATE]) ? 1 : 0;
        }
        allocate((int) Math.min(mostSlots, Math.max(LEAST_SLOTS, 8 * Long.highestOneBit(kept))));
        for (int at = 0; at < old.length && 2 * kept <= slots; at += WORDS) {
            if (isMissing((int) old[at + STATE])) {
                put(find(old[at]), old[at], old[at + SEQ], old[at + STATE]);
            }
        }
    }

    private void allocate(int count) {
        slots = count;
        entries = new long[WORDS * count];
        used = 0;
    }

    private void put(int at, long key, long seq, long state) {
        used += droppedIn(at) == 0 ? 1 : 0;
        entries[at] = key;
        entries[at + SEQ] = seq;
        entries[at + STATE] = state;
    }

    /** All ranks of an object lie together. */
    private int home(long key) {
        return WORDS * (int) (((key >>> RANK_BITS) * MIXER) >>> Long.numberOfLeadingZeros(slots - 1L));
    }

    private int next(int at) {
        return at + WORDS == entries.length ? 0 : at + WORDS;
    }

    private int find(long key) {
        int at = home(key);
        while (droppedIn(at) != 0 && entries[at] != key) {
            at = next(at);
        }
        return at;
    }
}

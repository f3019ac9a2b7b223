package io.starling.cluster.ledger.table;

import io.starling.cluster.rows.IdBytes;
import io.starling.cluster.rows.Row;
import io.starling.cluster.rows.RowRule;
import io.starling.cluster.wire.ImageForgotten;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.List;

/**
 * The trace that forgetting leaves, so that no old report or backup brings a forgotten id back.
 *
 * <p>One time for the whole table would do that, but would also turn away every new id with an older fix time, as in a
 * backlog or a replay. So about as many forgotten ids as the table has slots are told apart, at some twelve bytes each.
 * Only those before them are merged, into one time for each space.
 */
final class Horizon {
    /** What may be outdated. */
    enum Of {
        /** It is if it was taken before the id's last report or removal applied. */
        REPORT,

        /** It is if it was taken before the id went away, since marks may have been dropped until then. */
        BACKUP
    }

    /** Unlike the one that picks the shard, since a table's ids all agree in some bits of that hash. */
    private static final long SEED = 1 << 16;

    private static final int LEAST_NAMED_RUNS = 2;

    /** Oldest first, and only the first is nameless. There is none until the trace has begun. */
    private final List<ForgottenIds> runs = new ArrayList<>();

    private long untracedUntil;
    private long goneBy;

    /**
     * Comes before each entry whose format keeps the trace. Nothing is noted before the first, since a copy that loads
     * a checkpoint of an earlier format must come out like one that replays that format's log.
     *
     * @param usedEarlier whether the table has applied any entry
     */
    void begin(boolean usedEarlier, long snapshot) {
        if (runs.isEmpty()) {
            runs.add(ForgottenIds.nameless());
            untracedUntil = usedEarlier ? snapshot : 0;
        }
    }

    /** Notes an id that is about to be freed, and since when it has been gone. The row gives the format. */
    void add(Row row, ObjectRecord record, long gone, int tableSlots) {
        if (runs.isEmpty()) {
            return;
        }
        if (runs.size() == 1 || runs.get(runs.size() - 1).isFull()) {
            runs.add(ForgottenIds.named());
        }
        if (runs.size() - 1 > LEAST_NAMED_RUNS + tableSlots / ForgottenIds.CAPACITY) {
            runs.get(0).absorb(runs.remove(1));
        }
        long hash = IdBytes.longHash(record.page, record.at + ObjectRecord.ID, record.idLength(), SEED);
        goneBy = Math.max(goneBy, gone);
        int space = row.follows(RowRule.HORIZON_OF_REUSED_IDS)
                ? SpacePrefix.spaceOf(record.page, record.at + ObjectRecord.ID, record.idLength())
                : ForgottenIds.ANY_SPACE;
        runs.get(runs.size() - 1).add(hash, space, record.applied(), gone, record.version());
    }

    /** Whether the table may have forgotten something about the row's id that is no older than this time and version. */
    boolean hides(Row row, byte[] bytes, Of what, long micros, Version version) {
        return hidesFrom(0, row, bytes, what, micros, version);
    }

    /** The same for a report, by the ids that are still told apart. */
    boolean hidesByName(Row row, byte[] bytes, long micros, Version version) {
        return hidesFrom(1, row, bytes, Of.REPORT, micros, version);
    }

    /** For an id that the table lacks: when every earlier object with it had gone, or 0 if there was none. */
    long earlierLivesEnd(Row row, byte[] bytes) {
        return goneBy > 0 && hides(row, bytes, Of.REPORT, 0, Version.NONE) ? goneBy : 0;
    }

    private boolean hidesFrom(int firstRun, Row row, byte[] bytes, Of what, long micros, Version version) {
        long hash = IdBytes.longHash(bytes, row.idOffset, row.idLength, SEED);
        int space = SpacePrefix.spaceOf(bytes, row.idOffset, row.idLength);
        for (int run = firstRun; run < runs.size(); run++) {
            if (runs.get(run).mayOutlast(hash, space, what, micros, version)) {
                return true;
            }
        }
        return false;
    }

    /** No id that it has forgotten reported after this snapshot. */
    long goneBy() {
        return goneBy;
    }

    /** The same for the merged ids that were forgotten below level 6, where nothing was noted of one that came back. */
    long goneBelowSixBy() {
        return runs.get(0).goneBelowSixBy();
    }

    /** Before this snapshot an earlier release had the table, and may have forgotten anything. 0 if none had. */
    long untracedUntil() {
        return untracedUntil;
    }

    long bytes() {
        long bytes = 0;
        for (int run = 0; run < runs.size(); run++) {
            bytes += runs.get(run).bytes();
        }
        return bytes;
    }

    List<ImageForgotten> save() {
        return runs.stream().map(ForgottenIds::save).toList();
    }

    void load(List<ImageForgotten> saved, long savedUntracedUntil) {
        saved.forEach(run -> runs.add(ForgottenIds.load(run, !runs.isEmpty())));
        untracedUntil = savedUntracedUntil;
        goneBy = runs.stream().mapToLong(ForgottenIds::goneBy).reduce(0, Math::max);
    }
}

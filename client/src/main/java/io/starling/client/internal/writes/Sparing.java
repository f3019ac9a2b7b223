package io.starling.client.internal.writes;

import io.starling.api.rows.Columns;
import io.starling.api.rows.Sheet;
import io.starling.api.v1.Write;
import io.starling.client.internal.gateways.Allowance;
import io.starling.client.internal.transport.Loop;
import java.util.BitSet;
import java.util.function.LongSupplier;

/**
 * Chooses the overdue writes that an overload does not give up. Its object's next report makes a dropped one good. But results would
 * lack a mark, a removal, or tags that the next report leaves out, for 10 s after the overload.
 */
final class Sparing {
    /** The rest of what the cluster takes goes to the newest writes. */
    private static final double SPARED_PER_ANSWERED = 0.5;

    /** A sender who has left out tags or fields within this time is taken to do so again. */
    private static final long HABIT_NANOS = 10_000 * Loop.MILLI;

    private final LongSupplier credit;
    private final Allowance allowance = new Allowance();
    private double mostWrites;
    private long omitsTagsUntilNanos;
    private long omitsFieldsUntilNanos;

    /** @param credit how many writes the gateways answer within their credit. So many may be spared at once. */
    Sparing(LongSupplier credit) {
        this.credit = credit;
    }

    void onTick() {
        mostWrites = (double) credit.getAsLong();
    }

    void onAnswered(int writes) {
        allowance.earn(SPARED_PER_ANSWERED * writes);
    }

    /** Ask about each overdue write. One that was spared stays so. */
    boolean spares(Submission submission, int index, long now) {
        if (!wouldStayMissing(submission.sheet(), index, now)) {
            return false;
        }
        BitSet spared = submission.spared();
        spared.set(index, spared.get(index) || allowance.spend(1, mostWrites));
        return spared.get(index);
    }

    private boolean wouldStayMissing(Sheet sheet, int row, long now) {
        if (sheet.get(Columns.KIND, row, Write.Op.UPDATE_VALUE) != Write.Op.UPDATE_VALUE) {
            return true;
        }
        boolean hasTags = sheet.has(Columns.LIST, row);
        boolean hasFields = sheet.has(Columns.FIELD_NAMES, row);
        omitsTagsUntilNanos = hasTags ? omitsTagsUntilNanos : now + HABIT_NANOS;
        omitsFieldsUntilNanos = hasFields ? omitsFieldsUntilNanos : now + HABIT_NANOS;
        return (hasTags && now < omitsTagsUntilNanos) || (hasFields && now < omitsFieldsUntilNanos);
    }
}

package io.starling.cluster.ledger.table;

import io.starling.api.v1.Outcome;
import io.starling.cluster.wire.RowResult;
import java.util.ArrayList;
import java.util.List;

/** Gathers the results of those rows of one entry that were not simply applied. Each call is about the present row. */
final class Outcomes {
    final List<RowResult> exceptions = new ArrayList<>();

    private int row;

    void nextRow() {
        row++;
    }

    void nextEntry() {
        exceptions.clear();
        row = 0;
    }

    void give(Outcome outcome, long snapshot) {
        exceptions.add(result(outcome, snapshot).build());
    }

    /** For lack of memory. There may be millions, so the words are left to the gateway. */
    void refuse() {
        give(Outcome.REFUSED, 0);
    }

    void invalid(String error) {
        exceptions.add(result(Outcome.INVALID, 0).setError(error).build());
    }

    /** For a report that is no newer than the stored one, by {@link ObjectRecord#compareTo}. */
    void passOver(int order, ObjectRecord stored, long snapshot) {
        if (order == 0) {
            give(Outcome.DUPLICATE, stored.applied());
        } else {
            exceptions.add(result(Outcome.SUPERSEDED, snapshot)
                    .setEpoch(stored.epoch())
                    .setSeq(stored.seq())
                    .build());
        }
    }

    private RowResult.Builder result(Outcome outcome, long snapshot) {
        return RowResult.newBuilder().setRow(row).setOutcome(outcome).setSnapshot(snapshot);
    }
}

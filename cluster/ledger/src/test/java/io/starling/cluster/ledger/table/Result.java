package io.starling.cluster.ledger.table;

import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteDetail;

/** What a caller learns of one write. */
record Result(Outcome outcome, long snapshot, WriteDetail detail) {
    static Result of(Outcome outcome, long snapshot) {
        return new Result(outcome, snapshot, WriteDetail.getDefaultInstance());
    }

    Result withoutError() {
        return new Result(outcome, snapshot, detail.toBuilder().clearError().build());
    }
}

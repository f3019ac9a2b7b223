package io.starling.bench.oracle;

import io.starling.bench.record.Finding;
import io.starling.bench.record.Sample;
import java.util.Optional;

/** Checks the outcome of a claim, which wins if and only if its object is there, free and not yet marked. */
final class Claims {
    private Claims() {}

    /** The claim may have come before or after the other writes of its snapshot. */
    static Optional<Finding> judge(Sample claim, History history, MarkLog marks) {
        int object = claim.getObjects(0);
        long snapshot = claim.getSnapshot();
        boolean mayBeFree = false;
        boolean mayBeTaken = marks.mayBe(true, object, snapshot - 1, snapshot);
        for (History.State state : history.states(object, snapshot - 1, snapshot)) {
            boolean free =
                    state.mayBePresent() && history.fleet().labels().isFree(history.report(object, state.round()));
            mayBeFree |= free;
            mayBeTaken |= !free || state.mayBeAbsent();
        }
        boolean won = claim.getKind() == Sample.Kind.CLAIM_WON;
        if (won ? mayBeFree && marks.allowsWins(object, snapshot) : mayBeTaken) {
            return Optional.empty();
        }
        return Optional.of(Finding.newBuilder()
                .setKind(Finding.Kind.WRONG_CLAIM)
                .setDetail("A claim on %s %s at snapshot %d.%s%s"
                        .formatted(
                                history.fleet().ids().text(object),
                                won ? "won" : "met a conflict",
                                snapshot,
                                history.describe(object),
                                marks.describe(object)))
                .build());
    }
}

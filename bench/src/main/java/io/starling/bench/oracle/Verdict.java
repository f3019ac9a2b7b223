package io.starling.bench.oracle;

import io.starling.bench.record.Finding;
import io.starling.bench.record.Sample;
import java.util.Map;

/**
 * What the oracle has found so far.
 *
 * @param counted how many objects the final count found, or -1 before it
 * @param missed how many others had expired by then, or may have, so that a loss of theirs could not be seen
 */
public record Verdict(
        Map<Sample.Kind, Long> checkedByKind, Map<Finding.Kind, Long> wrongByKind, int counted, int missed) {
    public long checked() {
        return checkedByKind.values().stream().mapToLong(Long::longValue).sum();
    }

    public long wrong() {
        return wrongByKind.values().stream().mapToLong(Long::longValue).sum()
                - wrongByKind.getOrDefault(Finding.Kind.NO_CENSUS, 0L);
    }

    /** Whether the final count got no answer. Nothing was wrong then, but a loss could not have been seen. */
    public boolean countFailed() {
        return wrongByKind.containsKey(Finding.Kind.NO_CENSUS);
    }

    /** A run in which nothing could be checked has shown nothing to be right. */
    public boolean passes() {
        return wrong() == 0 && checked() > 0 && !countFailed();
    }
}

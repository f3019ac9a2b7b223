package io.starling.index.store;

/** The time that is left for searching. Work is counted and priced, not timed, so that a simulation can repeat it. */
public final class SearchBudget {
    private long nanosLeft;

    /** Even a budget of nothing allows one step. */
    public void renew(long nanos) {
        nanosLeft = Math.max(1, nanos);
    }

    /** Unlike {@link #renew}, it may leave nothing. */
    public void set(long nanos) {
        nanosLeft = nanos;
    }

    public void spend(long nanos) {
        nanosLeft -= nanos;
    }

    /** It is negative once more was spent. */
    public long nanosLeft() {
        return nanosLeft;
    }

    public boolean isSpent() {
        return nanosLeft <= 0;
    }
}

package io.starling.bench.plan;

/** The limits within which a load is one that a cluster must carry, at the full scale. */
public enum Fairness {
    OBJECTS("objects", 6_000_000),
    /** About 2,000,000. */
    UPDATES_PER_SECOND("writesPerSecond", 2_200_000),
    UPDATES_IN_100_MS("writesIn100Ms", 600_000),
    /** About 300,000. */
    QUERIES("queries", 335_000),
    /** Of all results together. */
    MEMBERS("members", 10_000_000),
    /** Members that enter, move or leave. */
    CHANGES_PER_SECOND("changesPerSecond", 4_000_000);

    /** Its name in the figures. */
    public final String field;

    private final int most;

    Fairness(String field, int most) {
        this.field = field;
        this.most = most;
    }

    int mostAtFullScale() {
        return most;
    }

    public int most(Plan plan) {
        return plan.scaled(most);
    }
}

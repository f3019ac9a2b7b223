package io.starling.bench.measure;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The waits that a run is to meet. Record files depend on this order. */
enum Limit {
    FRESHNESS("freshnessP99", Wait.FRESHNESS, 100, 0.01),
    FRESHNESS_TAIL("freshnessP999", Wait.FRESHNESS, 250, 0.001),
    HOTTEST_FRESHNESS("hottestP99", Wait.HOTTEST_FRESHNESS, 100, 0.01),
    STADIUM_FRESHNESS("stadiumP99", Wait.STADIUM_FRESHNESS, 100, 0.01),
    ACK("ackP99", Wait.ACK, 50, 0.01),
    ONE_SHOT("oneShotP99", Wait.ONE_SHOT, 50, 0.01),
    FIRST_ANSWER("firstAnswerP99", Wait.FIRST_ANSWER, 100, 0.01),
    EVENT("eventP99", Wait.EVENT, 100, 0.01),
    /** No write is refused, unknown or unsent. */
    APPLIED("notApplied", Wait.ACK, Integer.MAX_VALUE, 0),
    STALE_SHARE("staleShare", null, 0, 0.0001);

    static final List<Limit> ALL = List.of(values());

    /** Those that say whether results are fresh. */
    static final List<Limit> OF_FRESHNESS = List.of(FRESHNESS, APPLIED, STALE_SHARE);

    /** Its name in the figures. */
    final String field;

    final @Nullable Wait wait;
    final long nanos;

    /** The part that may be late. */
    final double lateShare;

    Limit(String field, @Nullable Wait wait, long millis, double lateShare) {
        this.field = field;
        this.wait = wait;
        this.nanos = millis * 1_000_000;
        this.lateShare = lateShare;
    }
}

package io.starling.bench.measure;

/** The times that are measured, each from when its operation was due. Record files depend on this order. */
public enum Wait {
    FRESHNESS,
    HOTTEST_FRESHNESS,
    STADIUM_FRESHNESS,
    ACK,
    FIRST_ANSWER,
    STADIUM_FIRST_ANSWER,
    DISTRICT_FIRST_ANSWER,
    ONE_SHOT,
    STADIUM_ONE_SHOT
}

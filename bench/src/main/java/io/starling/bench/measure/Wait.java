package io.starling.bench.measure;

/** The times that are measured, each from when its operation was due. Record files depend on this order. */
public enum Wait {
    FRESHNESS,
    HOTTEST_FRESHNESS,
    STADIUM_FRESHNESS,
    ACK,
    FIRST_ANSWER,
    STADIUM_FIRST_ANSWER,
    /** Of over 10,000 objects. These do not count as {@link #FIRST_ANSWER}. */
    LARGE_FIRST_ANSWER,
    ONE_SHOT,
    STADIUM_ONE_SHOT,
    /** Until a batch was handed to the client library. */
    GENERATOR_LAG,
    /** From a report until its event was read. */
    EVENT,
    /** Until a query's start, move or end, or a one-shot query, was handed to the client library. */
    ASKER_LAG
}

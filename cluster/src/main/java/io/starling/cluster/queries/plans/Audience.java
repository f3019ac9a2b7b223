package io.starling.cluster.queries.plans;

/** Many readers that share one way out: a subscriber's stream, or all the one-shot queries. */
public interface Audience {
    /** While it is not, a reader whose result changes is taken off its plan. */
    boolean isReading();

    /** Turns the exact result of the reader with this number into that at a later snapshot. */
    void onChange(int number, long snapshot, byte[] change, int offset, int length);

    Pace pace();

    /** How many bytes a second of areas' first results it can take now. */
    long firstBytesPerSecond();
}

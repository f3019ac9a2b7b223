package io.starling.benchmarks.layout;

/** One way to turn a message's rows into bytes. */
interface Layout {
    void encode(Sheet sheet, Bytes out);

    /** Fills an empty sheet. */
    void decode(Bytes message, Sheet sheet);
}

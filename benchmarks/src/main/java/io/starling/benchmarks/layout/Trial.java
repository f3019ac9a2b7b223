package io.starling.benchmarks.layout;

import io.starling.model.Invariant;
import java.util.Arrays;
import java.util.List;

/** Checks that a layout gives its samples back, and prints its bytes and times for each row. */
final class Trial {
    private static final int PASSES = 5;

    private final Bytes message = new Bytes();
    private final Sheet decoded = new Sheet(Columns.MOST_ROWS);

    /** Runs a layout by itself and behind each compressor. */
    void withRivals(String name, Layout layout, List<Sheet> samples) {
        run(name, layout, samples);
        run(name + " + LZ4", Compressed.lz4(layout), samples);
        run(name + " + zstd", Compressed.zstd(layout), samples);
    }

    /** A time is the median over the last pass's messages, each of which is in the cache. */
    void run(String name, Layout layout, List<Sheet> samples) {
        double[] encodeNanos = new double[samples.size()];
        double[] decodeNanos = new double[samples.size()];
        long bytes = 0;
        long rows = 0;
        for (int turn = 0; turn < PASSES * samples.size(); turn++) {
            int index = turn % samples.size();
            Sheet sample = samples.get(index);
            long digest = sample.digest();
            message.size = 0;
            decoded.clear();
            decoded.snapshot = sample.snapshot;
            long began = System.nanoTime();
            layout.encode(sample, message);
            long encoded = System.nanoTime();
            layout.decode(message, decoded);
            decodeNanos[index] = (double) (System.nanoTime() - encoded) / sample.rows;
            encodeNanos[index] = (double) (encoded - began) / sample.rows;
            Invariant.check(decoded.digest() == digest, "%s changed sample %d", name, index);
            bytes += message.size;
            rows += sample.rows;
        }
        System.out.printf(
                "  %-38s %6.1f bytes %6.0f ns to encode %6.0f to decode%n",
                name, (double) bytes / (double) rows, median(encodeNanos), median(decodeNanos));
    }

    static double median(double[] values) {
        return Arrays.stream(values)
                .sorted()
                .skip(values.length / 2)
                .findFirst()
                .orElse(Double.NaN);
    }
}

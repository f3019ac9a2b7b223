package io.starling.server.runtime;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;

/** Makes G1 collect its young generation. No call does only that, so this fills it with arrays that die at once. */
final class YoungCollections {
    private static final int FILLER_BYTES = 64 << 10;

    /** None under another collector. */
    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> collector.getName().matches("G1 (Young|Old) Generation"))
            .toList();

    @SuppressWarnings("unused") // The compiler would leave out an array that goes nowhere.
    private volatile byte[] filler = {};

    void bringOnNext() {
        for (long before = count(); !collectors.isEmpty() && count() == before; ) {
            filler = new byte[FILLER_BYTES];
        }
    }

    long count() {
        long count = 0;
        for (int i = 0; i < collectors.size(); i++) {
            count += collectors.get(i).getCollectionCount();
        }
        return count;
    }
}

package io.starling.bench.measure;

import com.google.protobuf.ByteString;
import io.starling.bench.record.Tally;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.HdrHistogram.Histogram;

/** The measures of the operations that were due in some stretch of time. Safe for any thread. */
public final class Span {
    /** Histograms count in this unit, to two digits, which keeps those of a long run small. */
    private static final long UNIT_NANOS = 50_000;

    static final int TENTHS = 10;
    private static final Limit[] LIMITS = Limit.values();

    private final AtomicLongArray counts = new AtomicLongArray(Count.values().length);
    private final long[] begun = new long[Wait.values().length];

    /** For each tenth of a second and each limit, how much was due and how much of that was in time. */
    private final long[] tenths = new long[2 * TENTHS * LIMITS.length];

    private final Map<Wait, Histogram> ended = new EnumMap<>(Wait.class);
    private final Map<String, Long> busiestThreads = new TreeMap<>();

    @SuppressWarnings("EnumOrdinal")
    private static int at(Enum<?> measure) {
        return measure.ordinal();
    }

    private static int at(int tenth, Limit limit) {
        return 2 * (tenth * LIMITS.length + at(limit));
    }

    /** Takes no lock, and writes only what changes: every query counts here when a stream turns fresh. */
    public void count(Count count, long value) {
        long before = get(count);
        if (count.combine(before, value) != before) {
            counts.accumulateAndGet(at(count), value, count::combine);
        }
    }

    public long get(Count count) {
        return counts.get(at(count));
    }

    /** Takes the CPU time of one thread of the bench or its client library. */
    public synchronized void countThread(String kind, long micros) {
        busiestThreads.merge(kind, micros, Math::max);
        count(Count.BUSIEST_CLIENT_THREAD_MICROS, micros);
    }

    /** For each kind of thread, the most CPU time that one took in a second. */
    synchronized Map<String, Long> busiestThreads() {
        return new TreeMap<>(busiestThreads);
    }

    /** Returns how fast one of the servers' counters grew, per second. */
    synchronized double serverRate(Count count) {
        return 1e6 * get(count) / Math.max(1, get(Count.SERVER_WATCHED_MICROS));
    }

    synchronized void begin(int tenth, Wait wait, int operations) {
        begun[at(wait)] += operations;
        for (Limit limit : LIMITS) {
            tenths[at(tenth, limit)] += limit.wait == wait ? operations : 0;
        }
    }

    synchronized void countStale(int tenth, long queryMicros, long staleMicros) {
        count(Count.QUERY_MICROS, queryMicros);
        count(Count.STALE_QUERY_MICROS, staleMicros);
        tenths[at(tenth, Limit.STALE_SHARE)] += queryMicros;
        tenths[at(tenth, Limit.STALE_SHARE) + 1] += queryMicros - staleMicros;
    }

    synchronized long due(int tenth, Limit limit) {
        return tenths[at(tenth, limit)];
    }

    synchronized long late(int tenth, Limit limit) {
        return due(tenth, limit) - tenths[at(tenth, limit) + 1];
    }

    synchronized void end(int tenth, Wait wait, long nanos, int operations) {
        for (Limit limit : LIMITS) {
            tenths[at(tenth, limit) + 1] += limit.wait == wait && nanos <= limit.nanos ? operations : 0;
        }
        histogram(wait).recordValueWithCount((Math.max(0, nanos) + UNIT_NANOS - 1) / UNIT_NANOS, operations);
    }

    public synchronized long begun(Wait wait) {
        return begun[at(wait)];
    }

    /** Returns nothing if that share of the waits did not end, and 0 if none began. */
    public synchronized OptionalDouble percentileMs(Wait wait, double percent) {
        Histogram histogram = histogram(wait);
        double rank = Math.ceil(begun(wait) * percent / 100 - 1e-9);
        if (rank > histogram.getTotalCount()) {
            return OptionalDouble.empty();
        }
        long units = rank == 0 ? 0 : histogram.getValueAtPercentile(100 * (rank - 0.5) / histogram.getTotalCount());
        return OptionalDouble.of(units * UNIT_NANOS / 1e6);
    }

    /** The part of all query-seconds that were stale. */
    double staleShare() {
        return (double) get(Count.STALE_QUERY_MICROS) / Math.max(1, get(Count.QUERY_MICROS));
    }

    /** Adds these measures to a span that no other thread uses. */
    synchronized void addTo(Span total) {
        for (Count count : Count.values()) {
            total.count(count, get(count));
        }
        for (Wait wait : Wait.values()) {
            total.begun[at(wait)] += begun(wait);
        }
        Arrays.setAll(total.tenths, i -> total.tenths[i] + tenths[i]);
        busiestThreads.forEach(total::countThread);
        ended.forEach((wait, histogram) -> total.histogram(wait).add(histogram));
    }

    synchronized Tally encode() {
        Tally.Builder tally = Tally.newBuilder();
        for (Count count : Count.values()) {
            tally.addCounts(get(count));
        }
        for (Wait wait : Wait.values()) {
            Histogram histogram = histogram(wait);
            ByteBuffer bytes = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            int length = histogram.getTotalCount() == 0 ? 0 : histogram.encodeIntoByteBuffer(bytes);
            tally.addBegun(begun(wait)).addEnded(ByteString.copyFrom(bytes.array(), 0, length));
        }
        Arrays.stream(tenths).forEach(tally::addTenths);
        return tally.putAllBusiestThreads(busiestThreads).build();
    }

    static Span decode(Tally tally) {
        Span span = new Span();
        for (Count count : Count.values()) {
            span.count(count, tally.getCounts(at(count)));
        }
        for (Wait wait : Wait.values()) {
            span.begun[at(wait)] = tally.getBegun(at(wait));
            ByteString bytes = tally.getEnded(at(wait));
            if (!bytes.isEmpty()) {
                span.histogram(wait).add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes.toByteArray()), 0));
            }
        }
        Arrays.setAll(span.tenths, tally::getTenths);
        span.busiestThreads.putAll(tally.getBusiestThreadsMap());
        return span;
    }

    private Histogram histogram(Wait wait) {
        return ended.computeIfAbsent(wait, unused -> new Histogram(2));
    }
}

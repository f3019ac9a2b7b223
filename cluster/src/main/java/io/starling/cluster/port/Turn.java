package io.starling.cluster.port;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A request's place among those that were cut from one body. Once one has failed, the later ones are refused. Otherwise
 * they would supersede its retry, whose reports would then pass no fence. Any thread may use it.
 */
public final class Turn {
    /**
     * What a write must not overtake, since a report of its object has failed.
     *
     * @param alone whether that stands for all the body's earlier reports, of which newer ones may await this write
     */
    public record Awaited(@Nullable ReportVersion report, boolean alone) {}

    private final AtomicLong firstFailed;
    private final long number;
    private final @Nullable OpenReports reports;
    private final Map<Integer, Awaited> awaited;

    private Turn(AtomicLong firstFailed, long number, @Nullable OpenReports reports, Map<Integer, Awaited> awaited) {
        this.awaited = awaited;
        this.reports = reports;
        this.firstFailed = firstFailed;
        this.number = number;
    }

    /** For a request that is a body by itself. Those that are cut from one take its {@link #next} turns. */
    public static Turn first() {
        return new Turn(new AtomicLong(Long.MAX_VALUE), 0, null, Map.of());
    }

    public Turn next() {
        return next(Map.of());
    }

    /** The keys are the indexes of writes. */
    public Turn next(Map<Integer, Awaited> failedBefore) {
        return new Turn(firstFailed, number + 1, reports(), failedBefore);
    }

    public @Nullable Awaited awaitedBy(int write) {
        return awaited.isEmpty() ? null : awaited.get(write);
    }

    public boolean isWhole() {
        return reports == null;
    }

    /** Only for the thread that hands the body's requests over. */
    public OpenReports reports() {
        return reports == null ? new OpenReports() : reports;
    }

    public void fail() {
        firstFailed.accumulateAndGet(number, Math::min);
    }

    /** Why its writes must not be sent, or empty. */
    public Optional<String> refusal() {
        return firstFailed.get() < number
                ? Optional.of("Earlier writes of this request have failed. Send them and these again, in order.")
                : Optional.empty();
    }
}

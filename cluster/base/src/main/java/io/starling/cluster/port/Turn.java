package io.starling.cluster.port;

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

    /** What a body knows of its failed reports. It is called while its request is handed over, with the index of a write. */
    public interface Retries {
        /** Comes for each valid write, in order. */
        @Nullable
        Awaited awaitedBy(int write);

        /** Comes before those. */
        default void onInvalid(int write) {}
    }

    public static final Retries NO_RETRIES = write -> null;

    public final Retries retries;

    private final AtomicLong firstFailed;
    private final long number;
    private final @Nullable OpenReports reports;

    private Turn(AtomicLong firstFailed, long number, @Nullable OpenReports reports, Retries retries) {
        this.retries = retries;
        this.reports = reports;
        this.firstFailed = firstFailed;
        this.number = number;
    }

    /** For a request that is a body by itself. Those that are cut from one take its {@link #next} turns. */
    public static Turn first() {
        return new Turn(new AtomicLong(Long.MAX_VALUE), 0, null, NO_RETRIES);
    }

    public Turn next() {
        return next(NO_RETRIES);
    }

    public Turn next(Retries failedBefore) {
        return new Turn(firstFailed, number + 1, reports(), failedBefore);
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

package io.starling.cluster.spaces;

import io.starling.api.v1.Space;
import io.starling.api.v1.SpaceUse;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One space's limits at a gateway, and its use in the whole cluster. Any thread may call the public methods. */
public final class Account {
    /** A sender whose writes were refused stays behind with them for a while. */
    private static final long THROTTLED_NANOS = TimeUnit.SECONDS.toNanos(2);

    public final int number;

    /** Whether an earlier space may have had its name. A caller's snapshot does not tell which of the two it has seen. */
    public final boolean mayHaveForerunner;

    /** Only for the actor of writes. */
    public final IdPlaces ids = new IdPlaces();

    // At this gateway, since it last told the others.
    final AtomicLong untoldWrites = new AtomicLong();
    final AtomicLong untoldRefusals = new AtomicLong();
    final AtomicInteger ownQueries = new AtomicInteger();
    final AtomicInteger otherQueries = new AtomicInteger();
    int toldQueries;

    // At all gateways, since the rates were last worked out.
    long writes;
    long refusals;

    volatile long writesPerSecond;
    volatile long refusalsPerSecond;
    volatile int fences;

    private volatile Space space;
    private volatile boolean deleted;

    /** How far it is ahead of its rate. It may be a second's writes ahead. */
    private double aheadWrites;

    private long aheadNanos;
    private long rateVersion;
    private volatile @Nullable Refusal lastRefusal;

    private record Refusal(String why, long nanos) {}

    Account(int number, Space space, boolean mayHaveForerunner) {
        this.number = number;
        this.space = space;
        this.mayHaveForerunner = mayHaveForerunner;
    }

    /** The snapshot that made it, or 0 for {@code default}. */
    public long made() {
        return space.getMade();
    }

    /** Whether a space of its name was deleted before it was made, as far as the catalog can rule that out. */
    public boolean isMadeAgain() {
        return space.getMadeAgain();
    }

    public String name() {
        return space.getName();
    }

    /** Why it serves no longer, if it has been deleted. */
    public Optional<String> end() {
        return deleted ? Optional.of("The space " + name() + " has been deleted.") : Optional.empty();
    }

    /** With its use. */
    public Space describe() {
        return space.toBuilder()
                .setUse(SpaceUse.newBuilder()
                        .setIds(ids.total())
                        .setWritesPerSecond(writesPerSecond)
                        .setStandingQueries(queries())
                        .setFences(fences)
                        .setRefusalsPerSecond(refusalsPerSecond))
                .build();
    }

    /** Counts as many of the writes as its rate allows, and returns their number. */
    public int admitWrites(int count, long nowNanos) {
        Space limits = space;
        int admitted = limits.hasWritesPerSecond() ? take(count, limits.getWritesPerSecond(), nowNanos) : count;
        untoldWrites.addAndGet(admitted);

        return admitted;
    }

    /** So many admitted writes were refused for another reason, and use up none of the rate. */
    public synchronized void giveBackWrites(int count) {
        aheadWrites = Math.max(0, aheadWrites - count);
        untoldWrites.updateAndGet(untold -> Math.max(0, untold - count));
    }

    /** Whether its own limit, and not the cluster, is what holds its senders back. */
    public boolean isThrottled(long nowNanos) {
        Refusal last = lastRefusal;
        return last != null && nowNanos - last.nanos < THROTTLED_NANOS;
    }

    /** Why it is throttled. */
    public String lastRefusal() {
        return Objects.requireNonNull(lastRefusal).why;
    }

    public String tooManyWrites() {
        return atLimit("writesPerSecond", space.getWritesPerSecond(), "Send fewer");
    }

    public boolean hasRestoredLimits() {
        return space.getLimitsRestored();
    }

    public boolean hasMaxIds() {
        return space.hasMaxIds();
    }

    public long maxIds() {
        return space.getMaxIds();
    }

    public boolean isFull() {
        return hasMaxIds() && ids.total() >= maxIds();
    }

    /** What the actor of writes says of a row that its table has refused on this space's account. */
    public String tooManyIds() {
        return end().orElseGet(() -> isFull()
                ? atLimit("maxIds", maxIds(), "Forget ids that are gone")
                : "The space " + name() + " is close to its limit maxIds of " + maxIds()
                        + ", and other writes held its last places. Send these again.");
    }

    /** Why it may have no further standing query, or empty. */
    public String tooManyQueries() {
        Space limits = space;
        if (!limits.hasStandingQueries() || queries() < limits.getStandingQueries()) {
            return "";
        }
        untoldRefusals.incrementAndGet();
        return atLimit("standingQueries", limits.getStandingQueries(), "Drop some");
    }

    public void countQueries(int more) {
        ownQueries.addAndGet(more);
    }

    /** A limit has refused so many writes. */
    public void onRefused(int count, String why, long nowNanos) {
        lastRefusal = new Refusal(why, nowNanos);
        untoldRefusals.addAndGet(count);
    }

    /** Takes the version of the list. What was written under another rate does not count against this one. */
    synchronized void change(Space next, long version) {
        if (next.getWritesPerSecond() != space.getWritesPerSecond()) {
            rateVersion = version;
            aheadWrites = 0;
            writes += untoldWrites.getAndSet(0);
        }
        space = next;
    }

    /** Whether something has happened here that the other gateways must count towards a limit. */
    boolean hasUrgentNews() {
        Space limits = space;
        return (limits.hasWritesPerSecond() && untoldWrites.get() > 0)
                || (limits.hasStandingQueries() && ownQueries.get() != toldQueries);
    }

    void delete() {
        deleted = true;
    }

    /** Each gateway may use the whole rate, less what the others have used. So it does not matter where the writes go. */
    synchronized void onWritesElsewhere(long count, long theirVersion, long nowNanos) {
        if (space.hasWritesPerSecond() && theirVersion >= rateVersion) {
            catchUp(space.getWritesPerSecond(), nowNanos);
            aheadWrites += (double) count;
        }
    }

    private int queries() {
        return ownQueries.get() + otherQueries.get();
    }

    private synchronized int take(int count, long perSecond, long nowNanos) {
        catchUp(perSecond, nowNanos);
        int taken = (int) Math.max(0, Math.min(count, perSecond - aheadWrites));
        aheadWrites += taken;
        return taken;
    }

    private void catchUp(long perSecond, long nowNanos) {
        if (aheadWrites == 0 || nowNanos - aheadNanos > 0) {
            aheadWrites = Math.max(0, aheadWrites - Math.max(0, nowNanos - aheadNanos) / 1e9 * perSecond);
            aheadNanos = nowNanos;
        }
    }

    private String atLimit(String limit, long value, String remedy) {
        return "The space " + name() + " has reached its limit " + limit + " of " + value + ". " + remedy
                + ", or have the limit raised.";
    }
}

package io.starling.cluster.queries.plans;

import io.starling.api.v1.Query;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.queries.hosts.HostLink;
import io.starling.cluster.queries.hosts.Twins;
import io.starling.cluster.timeline.Reported;
import io.starling.model.Invariant;
import io.starling.model.geo.Box;
import io.starling.model.geo.Degrees;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One query, and how it is answered: by parts in regions that hold each place of its footprint exactly once, or by a mirror. Whatever
 * goes wrong or changes, the plan is interrupted and placed again, and goes on from what its reader holds.
 *
 * <p>It lasts as long as its query has a name. Results and moves store only numbers in it, and so do most placings,
 * since a reference that is stored in an old object makes work for the collector.
 *
 * <p>A subclass stands for the reader. While the plan is <em>live</em>, the changes that its audience gets make the
 * reader exact at every snapshot that all the hosts it is tied to report. No callback may call the plans.
 */
@SuppressWarnings("EnumOrdinal") // The state is stored as one.
public abstract class Plan {
    static final HostLink[] NO_HOSTS = {};

    private static final State[] STATES = State.values();

    /** Any state may turn into IDLE or WAITING. */
    enum State {
        /** It has not been opened, or has been closed or left behind. */
        IDLE,
        /** It waits to be placed. Some of its parts may be kept then. */
        WAITING,
        /** It has no parts, and waits until it can be afforded. */
        RESTING,
        /** It is placed, and its reader has had nothing since. */
        STARTING,
        /** The reader has had pieces of a first result. */
        GATHERING,
        LIVE
    }

    public final int number;

    final Audience audience;

    /** It ends with its first whole result. */
    final boolean once;

    Search search;

    /** A nearest query's place. */
    int lonE7;

    int latE7;

    /** Spreads queries over twins. */
    int salt;

    /** The head of its list in {@link PartTable}, and that list's length. */
    int firstPart = PartTable.NONE;

    int parts;

    /** How many of them have had no entry, and the snapshot by which all others had. */
    int unbegunParts;

    long begunAt;

    /** As {@link PartSnapshots#hosts} last found them, and whether a part has come or gone since. */
    HostLink[] hosts = NO_HOSTS;

    boolean hostsChanged;

    /** Its row in {@link Backlogs}. */
    int backlog = Backlogs.NONE;

    /** The number of the host or scout that must come to a snapshot before it can publish, or 0. */
    int awaited;

    long awaitedAt;

    /** A snapshot at which its reader's result was exact, or 0 if it needs a reset. While it is live, so are later ones. */
    long exactAt;

    /** It publishes at no earlier snapshot. Its parts' entries have been applied no further. */
    long floor;

    /** Only a nearest query with several parts, or with a scout, keeps members. */
    @Nullable
    NearestMerge merge;

    /** What guards the boxes within its reach in which it has no part, if there are any. */
    @Nullable
    Scout scout;

    /** What answers it in place of parts, and its seat among that one's {@link Guests}. */
    @Nullable
    Mirror mirror;

    int seat;

    /** It has left a mirror or outgrown the room, and has yet to find room for its parts. It keeps that for one meanwhile. */
    boolean homeless;

    /** How far a nearest query's boxes were chosen to reach, and how far they should if it were placed now. */
    double reachMeters;

    double idealMeters;

    /** No object in any other box is as near as this. */
    double clearMeters;

    /** The least of that and its parts' reaches, when it was last judged in full. */
    double leastReachMeters;

    /** How many changes it has had since it was placed, while it reached needlessly far. */
    int wastefulChanges;

    /** The time of the snapshot at which it last narrowed for that, unless it has widened since. See {@link Regrets}. */
    int narrowedSecond;

    byte regrets;

    /** How many times in a row it has found too few members to tell how far to look. */
    byte blindTries;

    /** Its ideal reach will be news to other queries nearby. */
    boolean exploring;

    /** It is a one-shot query for whose filter there was no guess. */
    boolean stranger;

    /** Somebody has had its result, and waits for the next. */
    boolean urgent;

    // Whether it is in each of the queues, which may also hold it after it has left the state that it waited in.
    boolean queuedToPlace;
    boolean queuedToPublish;
    boolean queuedToStart;
    boolean queuedForPace;

    /** Members may leave its parts with their ids, which are not for the reader. */
    boolean namesLeavers;

    /** For an area that counts: what its reader was last told, or -1. */
    int toldCount;

    /** The largest piece of its first result so far, or 0. */
    int pieceBytes;

    /** What its parts' pieces of a large area take. */
    long areaBytes;

    long chargedBytes;
    Resting.@Nullable Trouble trouble;

    /** In place of parts, for a query by id. */
    IdQueries.@Nullable IdQuery byIds;

    private byte state;

    protected Plan(Audience audience, int number, Request request, boolean once) {
        this.audience = audience;
        this.number = number;
        this.once = once;
        search = request.search();
    }

    /** Whether a call waits for its first result. It then goes before standing queries, and to the quicker twin. */
    protected boolean isAwaited() {
        return once;
    }

    /** Those of the twins that it may go to: not one that lacks its map, while another may have it. */
    final Twins among(Twins twins, long nowNanos) {
        Twins able =
                search.byRoad ? twins.only(twin -> !twin.link.lackedMaps.likelyInclude(search.map, nowNanos)) : null;
        return able == null ? twins : able;
    }

    /** What it takes in memory. */
    public final long bytes() {
        return chargedBytes;
    }

    /** A nearest query as its hosts have it. */
    public final Query definition() {
        Query.Builder query = Encodings.parse(Query.parser(), search.encoded).toBuilder();
        query.getNearestBuilder().setLon(Degrees.fromE7(lonE7)).setLat(Degrees.fromE7(latE7));
        return query.build();
    }

    public final int weight() {
        return search.weight();
    }

    public final boolean counts() {
        return search.counts;
    }

    /** Whether its changes name the members that stay. */
    public final boolean wantsMoves() {
        return search.moves || search.isNearest() || search.byIds != null;
    }

    public final boolean isResting() {
        return state() == State.RESTING;
    }

    /** Whether it has been opened or interrupted, and should soon have a result. */
    public final boolean isUnderWay() {
        return state() != State.IDLE && !isResting() && !isLive();
    }

    /** What it is called in the status. */
    protected abstract String name();

    /** A change while it is not live: a reset, a further piece, or what has happened since it was interrupted. */
    protected abstract void onCatchingUp(long snapshot, byte[] change, int offset, int length, boolean more);

    /** Comes for each of its hosts, just before {@link #onLive}. */
    protected void onTied(Reported host, long snapshot) {}

    protected abstract void onLive(long snapshot);

    /** Comes for the same hosts when it ceases to be live. */
    protected void onUntied(Reported host) {}

    /** The reader has all changes up to a snapshot at which it is exact, and nothing is known of later ones. */
    protected void onInterrupted(long exact) {}

    /** It has been set aside, and will not be back soon. */
    protected abstract void onResting(String reason);

    /** Its audience was not reading, so it is idle until it is resumed. */
    protected void onLeftBehind() {}

    final State state() {
        return STATES[state];
    }

    final boolean isLive() {
        return state == State.LIVE.ordinal();
    }

    final boolean isPlaced() {
        return state >= State.STARTING.ordinal();
    }

    final void enter(State next) {
        boolean legal = switch (next) {
            case IDLE, WAITING -> !isLive();
            case RESTING -> state() == State.WAITING;
            case STARTING -> state() == State.WAITING || isLive();
            case GATHERING, LIVE -> isPlaced();
        };
        if (!legal) {
            Invariant.check(false, "A plan that is %s cannot become %s", state(), next);
        }
        state = (byte) next.ordinal();
    }

    /** The snapshots of its mirror or its scout, for which it waits as for one more host. */
    final @Nullable Reported voucher() {
        return mirror != null ? mirror.vouched : scout != null ? scout.vouched : null;
    }

    /** Whether it has one part whose entries are its reader's changes as they stand. */
    final boolean passesThrough() {
        return parts == 1 && merge == null && !namesLeavers && backlog == Backlogs.NONE;
    }

    /** The test of which boxes it would need if it were placed now. */
    final Predicate<Box> boxesNeeded() {
        return search.boxesNeeded(lonE7, latE7, idealMeters);
    }

    /** The test of which boxes a nearest query's result is certified for. Each needs a part, or its scout's word. */
    final Predicate<Box> boxesCleared() {
        return search.boxesNeeded(lonE7, latE7, clearMeters);
    }

    /** What the gateway keeps of its parts' results. */
    long keptBytes() {
        return Math.max(search.memberBytes(), merge == null ? 0 : merge.bytes());
    }

    /** Charges what it takes now, at the gateway and at its hosts. A piece of an area is on its way, and then there. */
    final void charge() {
        long copies = mirror != null || homeless ? 1 : parts;
        long bytes = search.heapBytes() + keptBytes() + copies * search.partBytes + 2 * areaBytes;
        charge(state() == State.IDLE ? 0 : bytes);
    }

    final void charge(long bytes) {
        if (bytes != chargedBytes) {
            audience.room().charge(bytes - chargedBytes);
            chargedBytes = bytes;
        }
    }
}

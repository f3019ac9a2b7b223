package io.starling.cluster.queries.plans;

import io.starling.cluster.queries.hosts.HostLink;
import io.starling.cluster.queries.hosts.Route;
import io.starling.cluster.region.QueryRoom;
import io.starling.model.Invariant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one query is answered: parts in regions that hold each place of its footprint exactly once. A query has only one
 * plan. Whatever goes wrong or changes, the plan is interrupted and placed again, and goes on from what its readers hold.
 */
final class Plan {
    static final Part[] NO_PARTS = {};

    /** Any state may turn into WAITING, RESTING or ENDED. */
    enum State {
        /** It waits to be placed. Some of its parts may be kept then. */
        WAITING,
        /** It has no parts, and waits until it can be afforded. */
        RESTING,
        /** It is placed, and its readers have had nothing since. */
        STARTING,
        /** They have had pieces of a first result. */
        GATHERING,
        LIVE,
        ENDED
    }

    final List<Reader> readers = new ArrayList<>(1);
    final Backlog backlog = new Backlog();

    final boolean once;
    final QueryRoom room;

    /** Spreads queries over twins. */
    final int salt;

    State state = State.WAITING;
    Search search;
    Part[] parts = NO_PARTS;

    /** A snapshot at which its readers' result was exact, or 0 if they need a reset. While it is live, so are later ones. */
    long exactAt;

    /** The snapshot up to which the parts' entries have been applied. */
    long appliedThrough;

    /** How many of its readers wait to join. */
    int joining;

    /** Somebody has had its result, and waits for the next. */
    boolean urgent;

    /** Changes when its search does, in more than its place. */
    long lineage;

    /** Only a nearest query with several parts or readers keeps members. */
    @Nullable
    NearestMerge merge;

    /** How far a nearest query's parts were asked to look, and how far they should if it were placed now. */
    double reachMeters;

    double idealMeters;

    /** Every object within this distance is in one of the parts' results, or is not among the k nearest. */
    double clearMeters;

    /**
     * Its parts search their whole regions, so that even a result that fails tells how far to look next. That is so for
     * an only part, and after too few members were found.
     */
    boolean unbounded;

    /** How many times in a row it has found too few members to tell how far to look. */
    int blindTries;

    /** For an area that counts: what its reader was last told, or -1. */
    int toldCount = -1;

    /** The largest piece of its first result so far, or 0. */
    int pieceBytes;

    /** Regions to use at the next placing, in place of their twins. */
    List<Route> wanted = List.of();

    Resting.@Nullable Trouble trouble;

    long chargedBytes;

    // Whether it is in each of the queues, which may also hold it after it has left the state that it waited in.
    boolean queuedToPlace;
    boolean queuedToPublish;
    boolean queuedForPace;

    /** The host whose next frame may let it publish. */
    @Nullable
    HostLink awaited;

    Plan(Search search, boolean once, QueryRoom room, int salt) {
        this.search = search;
        this.room = room;
        this.salt = salt;
        this.once = once;
    }

    void enter(State next) {
        boolean legal = switch (next) {
            case WAITING, RESTING, ENDED -> state != State.ENDED;
            case STARTING -> state == State.WAITING || state == State.LIVE;
            case GATHERING, LIVE -> isPlaced();
        };
        if (!legal) {
            Invariant.check(false, "A plan that is %s cannot become %s", state, next);
        }
        state = next;
    }

    boolean isPlaced() {
        return state == State.STARTING || state == State.GATHERING || state == State.LIVE;
    }

    /** Whether it has one part whose entries are its readers' changes as they stand. */
    boolean passesThrough() {
        return parts.length == 1 && merge == null && backlog.isEmpty();
    }

    /** Only nearest queries are shared, so an area has just one. */
    Audience audience() {
        return readers.get(0).audience;
    }

    /** Whether it can keep some of a nearest query's parts, which needs their members and their reach. */
    boolean hasMergedParts() {
        return exactAt != 0 && merge != null && parts.length > 1;
    }

    /** The reach at which it would be placed now. */
    double nextReachMeters() {
        return hasMergedParts() ? reachMeters : idealMeters;
    }

    boolean isWhole() {
        for (Part part : parts) {
            if (!part.whole) {
                return false;
            }
        }
        return true;
    }

    /** The oldest snapshot from this one on that the hosts of all installed parts have reported, or 0. */
    long commonFrom(long snapshot) {
        long common = snapshot;
        for (int agreed = 0, i = 0; agreed < parts.length && common != 0; i = (i + 1) % parts.length) {
            long reported = parts[i].installed ? parts[i].route.link.reported.from(common) : common;
            agreed = reported == common ? agreed + 1 : 1;
            common = reported;
        }
        return common;
    }

    /** The newest snapshot below this one at which a live plan's readers are exact, given all changes before it. */
    long exactBefore(long snapshot) {
        long common = parts[0].route.link.reported.before(snapshot);
        for (int agreed = 0, i = 0; agreed < parts.length && common > exactAt; i = (i + 1) % parts.length) {
            long reported = parts[i].route.link.reported.before(common + 1);
            agreed = reported == common ? agreed + 1 : 1;
            common = reported;
        }
        return Math.max(common, exactAt);
    }

    /** Of its installed parts, the one whose host has come least far. It has parts. */
    Part lastPart() {
        Part last = parts[0];
        for (Part part : parts) {
            if (part.installed
                    && (!last.installed || part.route.link.reported.newest() < last.route.link.reported.newest())) {
                last = part;
            }
        }
        return last;
    }

    void add(Reader reader) {
        reader.plan = this;
        reader.position = readers.size();
        readers.add(reader);
        joining += reader.joinsAt == 0 ? 0 : 1;
    }

    void remove(Reader reader) {
        Reader last = readers.remove(readers.size() - 1);
        if (!last.equals(reader)) {
            last.position = reader.position;
            readers.set(last.position, last);
        }
        joining -= reader.joinsAt == 0 ? 0 : 1;
        reader.joinsAt = 0;
        reader.live = false;
        reader.plan = null;
    }

    /** Tells its live readers that they are exact at {@link #exactAt} and no further. */
    void interruptReaders() {
        for (int i = 0; i < readers.size(); i++) {
            interrupt(readers.get(i));
        }
    }

    void interrupt(Reader reader) {
        if (reader.live) {
            reader.live = false;
            reader.onInterrupted(exactAt);
        }
    }

    /** Charges what it takes now, at the gateway and at its hosts. */
    void charge() {
        long bytes = state == State.ENDED
                ? 0
                : search.heapBytes() + Math.max(search.memberBytes(), merge == null ? 0 : merge.bytes());
        bytes += (long) parts.length * search.partBytes();
        if (search.largeArea != null) {
            for (Part part : parts) {
                bytes += 2L * part.areaBytes; // It is on its way, and then at its host.
            }
        }
        room.charge(bytes - chargedBytes);
        chargedBytes = bytes;
    }
}

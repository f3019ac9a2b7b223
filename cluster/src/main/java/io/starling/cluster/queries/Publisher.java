package io.starling.cluster.queries;

import com.google.protobuf.ByteString;
import io.starling.api.ChangeReader;
import io.starling.api.v1.Change;
import io.starling.cluster.env.Env;
import io.starling.cluster.region.PartialEntries;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies the hosts' entries at the frontier, and gives each plan's change to its subscriber if the plan is certified:
 * all its parts stand at the frontier, and a nearest query's k-th distance is within its reach. A query whose plan is
 * not certified is listed as stale, and the plan's changes are held.
 */
final class Publisher {
    /** Held pieces keep whole frames alive. */
    private static final int MOST_HELD_PIECES_PER_PART = 256;

    private static final int MOST_HELD_MEMBERS = 8192;
    private static final int KEPT_CHANGE_BYTES = 1 << 20;
    private static final long RESEND_NANOS_PER_MEMBER = TimeUnit.MICROSECONDS.toNanos(5);

    private final Env env;
    private final Plans plans;
    private final Streams streams;
    private final Shortcuts shortcuts;
    private final Pieces pieces;
    private final NetChange netChange;
    private final Prefetcher prefetcher;
    private final Certifier certifier;
    private final ChangeReader reader = new ChangeReader();
    private final ProtoBuffer change = new ProtoBuffer();

    /** Where the entries of one frame start that took no shortcut. */
    private final IntArrayList detours = new IntArrayList();
    /** New for each step, because G1 makes a store into an old array far dearer. */
    private List<Plan> touched = new ArrayList<>();

    Publisher(Env env, Plans plans, Streams streams) {
        this.env = env;
        this.plans = plans;
        this.streams = streams;
        shortcuts = plans.shortcuts;
        pieces = plans.pieces;
        netChange = new NetChange(pieces);
        prefetcher = new Prefetcher(plans.parts, pieces);
        certifier = new Certifier(env, plans);
    }

    /**
     * @param before the frontier at the last step
     * @param due hosts that have reported the frontier
     * @param leftBehind hosts that held the frontier before, and have not reported this one
     */
    void step(long before, long frontier, List<HostLink> due, List<HostLink> leftBehind) {
        touched = new ArrayList<>(touched.size());
        List<HostLink> changed = new ArrayList<>(leftBehind);
        for (HostLink link : due) {
            if (link.applied != 0 && link.applied != before) {
                changed.add(link);
            }
        }
        applyFrames(before, frontier, due);
        if (!changed.isEmpty()) {
            touchPlansAt(changed);
        }
        publishTouched(frontier);
        plans.largeResults.send().forEach(drained -> publish(drained, frontier));
        for (Plan understudy : List.copyOf(plans.understudies)) {
            if (understudy.aligned(frontier) && understudy.complete()) {
                stepIn(understudy);
            }
        }
    }

    /** A shortcut does not fold changes, so a backlog goes out snapshot by snapshot. */
    private void applyFrames(long before, long frontier, List<HostLink> due) {
        long snapshot;
        do {
            snapshot = frontier;
            for (HostLink link : due) {
                snapshot = Math.min(snapshot, Math.max(before, link.oldestQueued()));
            }
            streams.standAt(snapshot);
            for (HostLink link : due) {
                link.apply(snapshot, this::apply);
            }
        } while (snapshot < frontier);
    }

    private void touchPlansAt(List<HostLink> links) {
        links.forEach(link -> link.marked = true);
        plans.parts.forEach(route -> route.link.marked, part -> {
            shortcuts.close(part);
            touch(part.plan);
        });
        links.forEach(link -> link.marked = false);
    }

    private void publishTouched(long frontier) {
        for (int i = 0; i < touched.size(); i++) {
            if (i % Prefetcher.BATCH == 0) {
                prefetcher.fetch(touched, i);
            }
            Plan plan = touched.get(i);
            plan.touched = false;
            if (!plan.ended) {
                publish(plan, frontier);
            }
        }
    }

    private void apply(ByteString entries) {
        PartialEntries.Reader entry = new PartialEntries.Reader(entries);
        shortcuts.fetch(entry);
        detours.clear();
        for (int position = entry.position(); entry.next(); position = entry.position()) {
            if (!shortcuts.forward(entry)) {
                detours.add(position);
            }
        }
        for (int i = 0; i < detours.size(); i++) {
            if (i % Prefetcher.BATCH == 0) {
                prefetcher.fetch(entry, detours, i);
            }
            entry.seek(detours.getInt(i));
            entry.next();
            Part part = plans.parts.find(entry.part());
            if (part != null) {
                apply(part, entry);
            }
        }
    }

    private void apply(Part part, PartialEntries.Reader entry) {
        part.begun = true;
        part.complete = entry.complete();
        part.count = entry.count();
        part.lastMeters = entry.lastMeters();
        if (part.plan.quiet) {
            return;
        }
        NearestMerge merge = part.plan.merge;
        if (merge == null) {
            pieces.add(part, entry.bytes(), entry.changeOffset(), entry.changeLength());
        } else {
            reader.open(entry.bytes(), entry.changeOffset(), entry.changeOffset() + entry.changeLength());
            merge.apply(part.index, reader);
        }
        touch(part.plan);
    }

    private void touch(Plan plan) {
        if (!plan.touched && !plan.quiet) {
            plan.touched = true;
            touched.add(plan);
        }
    }

    private void publish(Plan plan, long frontier) {
        boolean aligned = plan.aligned(frontier);
        if (plan.stream.slow()) {
            plans.abandon(plan);
        } else if (aligned && plan.complete() && (plan.k == 0 || certifier.certify(plan))) {
            send(plan, false);
        } else if (aligned && plan.k == 0 && (plan.members() > MOST_HELD_MEMBERS || plan.published)) {
            send(plan, true); // Too large to hold until it is whole.
        } else if (!plan.ended) {
            hold(plan);
        }
    }

    /** Two exact results at one snapshot are the same, so the subscriber need not hear that another plan has taken over. */
    private void stepIn(Plan understudy) {
        Plan active = Objects.requireNonNull(understudy.query.active);
        if (active.current) {
            plans.understudies.remove(understudy);
            understudy.quiet = false;
            afterSending(understudy, false);
        } else if (!active.inPieces
                && env.nanos() - understudy.madeNanos > understudy.members() * RESEND_NANOS_PER_MEMBER) {
            plans.abandon(understudy); // The old plan's host is late, and to send the result again is quicker.
        }
    }

    private void hold(Plan plan) {
        if (plan.heldPieces > MOST_HELD_PIECES_PER_PART * plan.parts.length) {
            plans.abandon(plan);
        } else if (plan.current) {
            plan.current = false;
            plan.stream.markLate(plan.query);
        }
    }

    private void send(Plan plan, boolean more) {
        Part changed = onlyChangedPart(plan);
        byte[] bytes;
        int offset = 0;
        int length;
        if (changed != null) {
            bytes = pieces.source(changed.firstPiece);
            offset = pieces.offset(changed.firstPiece);
            length = pieces.length(changed.firstPiece);
        } else {
            encode(plan);
            bytes = change.array();
            length = change.size();
        }
        boolean large = plan.k == 0 && !plan.current && (more || length > LargeResults.PIECE_BYTES);
        if (plan.paced || (large && length > 0 && plan.stream.queries() > 1)) {
            pace(plan, bytes, offset, length, more);
        } else if (length > 0 || (plan.inPieces && !more)) { // After pieces, even an empty change is news.
            plan.stream.result(plan.number, bytes, offset, length, more, more || !plan.current);
            plan.inPieces = more;
        }
        change.clear(KEPT_CHANGE_BYTES);
        afterSending(plan, more || plan.paced);
    }

    private void pace(Plan plan, byte[] bytes, int offset, int length, boolean gathering) {
        if (plan.paced && plan.gathered) {
            plan.stream.outlet.allowPieces(length);
        }
        plan.gathered = !gathering;
        plan.inPieces = true;
        if (!plans.largeResults.add(plan, bytes, offset, length)) {
            streams.end(plan.stream, "The node has no room for this stream's large results. Give it more heap.");
        }
    }

    private void afterSending(Plan plan, boolean more) {
        for (Part part : plan.parts) {
            part.published = part.begun;
            pieces.release(part);
        }
        if (!plan.current) {
            takeOver(plan, more);
        }
        if (plan.current && plan.parts.length == 1) {
            shortcuts.open(plan);
        }
    }

    /** Returns the part whose one held piece is the plan's whole change as it stands, if there is one. */
    private static @Nullable Part onlyChangedPart(Plan plan) {
        if (plan.heldPieces == 1) {
            for (Part part : plan.parts) {
                // A part's first piece is a reset, which must not wipe what other parts have sent.
                if (part.firstPiece != Pieces.NONE && (part.published || !plan.published)) {
                    return part;
                }
            }
        }
        return null;
    }

    private void encode(Plan plan) {
        NearestMerge merge = plan.merge;
        if (merge == null) {
            netChange.fold(plan, plan.k > 0 || plan.query.moves, change);
            return;
        }
        if (!plan.published) {
            change.varintField(Change.RESET_FIELD_NUMBER, 1);
        }
        merge.diff(plan.k, change);
    }

    private void takeOver(Plan plan, boolean more) {
        StandingQuery query = plan.query;
        if (!plan.published) {
            plans.end(query.active);
            plans.dropSpare(query);
            query.active = plan;
            query.next = null;
            plan.published = true;
        }
        if (more) {
            query.stream.markLate(query);
        } else {
            plan.current = true;
            query.stream.markCurrent(query);
        }
    }
}

package io.starling.cluster.queries.plans;

import io.starling.cluster.env.Env;
import io.starling.cluster.memory.QueryRoom;
import io.starling.cluster.queries.hosts.Hosts;
import io.starling.cluster.queries.limits.Commons;
import io.starling.cluster.queries.mirrors.District;
import io.starling.cluster.queries.mirrors.MirrorKey;
import io.starling.cluster.queries.mirrors.MirrorLimits;
import io.starling.cluster.timeline.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and closes the {@link Mirror}s, and is their sources' audience. Each key has a <em>balance</em>, in parts, which
 * fades with time. A mirror opens when that reaches a price, and closes when it is spent or the mirror is too large. That of a
 * district opens earlier, as {@link Widenings} says, and has an advance on its balance.
 */
final class Mirrors implements Audience {
    private static final Logger LOG = LoggerFactory.getLogger(Mirrors.class);

    /** A balance halves in this time, each guest is visited once, and a mirror must be filled. */
    static final long LAP_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** One-shot queries that come less often are no reason to keep one. */
    private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Each is one more host for the streams of its guests to keep track of. */
    private static final int MOST = 16;

    /** A key earns only while its queries need more boxes than this on average, so a common tag is never tried. */
    private static final int FEW_BOXES = 2;

    /** To follow this much costs as much as to start a part, at both ends together. */
    private static final double BYTES_PER_PART = 512;

    /** A mirror that closes is fined about ten times what it cost to fill. */
    private static final int BYTES_PER_OWED_PART = 128;

    /** Before it has earned anything, the mirror of a district may spend this share of the most bytes on changes. */
    private static final double ADVANCE = 0.4;

    private static final int HEAP_PARTS = 16;
    private static final long FIRST_BYTES_PER_SECOND = 32 << 20;

    /** A district is of use only if it is filled before its hosts are late. At this pace, all its parts start at once. */
    private static final int FILLS_PER_SECOND = 32;

    private static final long FADING_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** In the order of their opening. One that is closed stays until its guests have left. */
    final List<Mirror> all = new ArrayList<>();

    private final Env env;
    private final Hosts hosts;
    private final Timeline timeline;
    private final Placer placer;
    private final MirrorLimits limits;
    private final QueryRoom room;
    private final FirstResultPace pace;
    private final Touched touched = new Touched();
    private final MirrorCredit credit = new MirrorCredit();
    private final MirrorMeters meters;
    private final Widenings widenings;
    private int opened;
    private long reviewedNanos;
    private long fadedNanos;

    Mirrors(Env env, Hosts hosts, Timeline timeline, Placer placer, Commons commons) {
        this.env = env;
        this.hosts = hosts;
        this.timeline = timeline;
        this.placer = placer;
        limits = commons.mirrorLimits;
        room = commons.room(Commons.Room.MIRRORS, env.room(), HEAP_PARTS);
        pace = new FirstResultPace(env.nanos());
        meters = new MirrorMeters(env.meters());
        widenings = new Widenings(limits);
        fadedNanos = env.nanos();
        reviewedNanos = fadedNanos;
    }

    /** The plan's own mirror if that is open, or else the smallest that is ready and is likely to hold its members. */
    @Nullable
    Mirror readyFor(Plan plan) {
        if (plan.mirror != null && plan.mirror.isReady() && plan.mirror.reaches(plan)) {
            return plan.mirror;
        }
        Mirror best = null;
        for (int i = 0; i < all.size(); i++) {
            Mirror mirror = all.get(i);
            if (mirror.isReady()
                    && (best == null || mirror.index.objects() < best.index.objects())
                    && mirror.reaches(plan)
                    && mirror.hasMatchesOf(plan.search)) {
                best = mirror;
            }
        }
        return best;
    }

    /** A nearest query that no mirror of the globe can answer is being placed, and needs so many boxes. */
    void onPlacedWithout(Search search, int boxes) {
        for (int i = 0; i < search.keyHashes.length && boxes != FEW_BOXES && boxes > 0; i++) {
            double balance = credit.add(search.keyHashes[i], boxes - FEW_BOXES);
            if (boxes > FEW_BOXES && balance >= price() && mayOpen(search)) {
                open(search.keys().get(i), District.GLOBE, credit.takeEarnings(search.keyHashes[i]));
            }
        }
    }

    /** A plan is being placed in a mirror. */
    void admit(Mirror mirror, Plan plan) {
        meters.placings.accept(1);
        mirror.admit(plan);
    }

    /** A nearest query with parts has been given a wider reach. */
    void onWidened(Plan plan) {
        if (!plan.urgent
                || plan.once
                || plan.scout != null
                || plan.search.keyHashes.length == 0
                || hasOneAround(plan)) {
            return;
        }
        Widenings.Shortage shortage = widenings.add(plan, env.nanos());
        if (shortage != null && mayOpen(plan.search)) {
            widenings.clear();
            open(shortage.key(), shortage.district(), ADVANCE * limits.mostBytes() / BYTES_PER_PART);
        }
    }

    /** Gives the guests their changes. Returns whether any mirror has settled a snapshot. */
    boolean serve(Publisher publisher) {
        publisher.publish(this);
        boolean settled = false;
        for (int i = 0; i < all.size(); i++) {
            Mirror mirror = all.get(i);
            mirror.source.noteExactBefore(Long.MAX_VALUE);
            if (mirror.bytes() > mostBytesOf(mirror) || mirror.lacksRoom()) {
                close(mirror, "it is too large");
            }
            settled |= !mirror.isClosed() && mirror.turn(publisher.delivery);
        }
        if (!all.isEmpty() && room.isOverdrawn()) {
            close(Collections.max(all, Comparator.comparingLong(Mirror::bytes)), "memory is short");
        }
        return settled;
    }

    boolean haveWork() {
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).hasWork()) {
                return true;
            }
        }
        return false;
    }

    /** Called several times a second. */
    void review() {
        long now = env.nanos();
        if (now - fadedNanos >= FADING_NANOS) {
            double factor = Math.pow(0.5, (double) (now - fadedNanos) / LAP_NANOS);
            fadedNanos = now;
            credit.fade(factor);
            widenings.fade(factor, now);
        }
        for (Mirror mirror : all) {
            mirror.balance *= Math.pow(0.5, (double) (now - reviewedNanos) / mirror.lapNanos());
            mirror.book(-mirror.source.takeSpentBytes() / BYTES_PER_PART);
            mirror.usedNanos = mirror.guests.size() > 0 ? now : mirror.usedNanos;
            if (mirror.balance < 0 || now - mirror.usedNanos > (mirror.isReady() ? LINGER_NANOS : LAP_NANOS)) {
                close(mirror, "it saves too little");
            } else if (!mirror.district.isGlobe() && hasGlobeOf(mirror.key)) {
                close(mirror, "one of the globe has its objects");
            } else if (mirror.source.isResting()) {
                placer.enqueue(mirror.source); // Its guests' own parts would cost the hosts more.
            }
        }
        meters.record(all);
        reviewedNanos = now;
    }

    @Override
    public boolean isReading() {
        return true;
    }

    @Override
    public void onChange(int number, long snapshot, byte[] change, int offset, int length) {
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).source.number == number) {
                all.get(i).source.onChange(snapshot, change, offset, length);
            }
        }
    }

    @Override
    public Touched touched() {
        return touched;
    }

    @Override
    public FirstResultPace pace() {
        return pace;
    }

    @Override
    public QueryRoom room() {
        return room;
    }

    @Override
    public long firstBytesPerSecond() {
        return all.isEmpty() || all.get(all.size() - 1).district.isGlobe()
                ? FIRST_BYTES_PER_SECOND
                : Math.max(FIRST_BYTES_PER_SECOND, FILLS_PER_SECOND * limits.mostBytes());
    }

    private long price() {
        return limits.leastPrice()
                + (long) limits.pricePerBox() * hosts.map().all().size();
    }

    /** Nobody knows its size until it is filled. That may cost what its key has earned, which grows with each fine. */
    private long mostBytesOf(Mirror mirror) {
        return mirror.isReady() || !mirror.district.isGlobe()
                ? limits.mostBytes()
                : Math.min(limits.mostBytes(), (long) (Mirror.GROWTH * BYTES_PER_PART * mirror.balance));
    }

    /** One is filled at a time, since it may make the next needless. */
    private boolean mayOpen(Search search) {
        return all.size() < MOST
                && (all.isEmpty() || all.get(all.size() - 1).isReady())
                && room.fits((long) search.partBytes * hosts.map().all().size(), true);
    }

    private boolean hasOneAround(Plan plan) {
        for (int i = 0; i < all.size(); i++) {
            Mirror mirror = all.get(i);
            if (!mirror.isClosed()
                    && mirror.district.metersInside(plan.lonE7, plan.latE7) > 0
                    && mirror.hasMatchesOf(plan.search)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasGlobeOf(MirrorKey key) {
        return all.stream().anyMatch(each -> each.isReady() && each.district.isGlobe() && each.key.equals(key));
    }

    private void open(MirrorKey key, District district, double balance) {
        var source = new MirrorSource(this, ++opened, key.sourceQuery(district), placer.snapshots, timeline.newest());
        var mirror = new Mirror(key, district, source, placer);
        mirror.balance = balance;
        mirror.usedNanos = env.nanos();
        all.add(mirror);
        meters.openings.accept(1);
        placer.enqueue(source);
    }

    private void close(Mirror mirror, String why) {
        if (!mirror.isClosed()) {
            LOG.info(
                    "Closed a mirror of {} objects for {} queries, since {}",
                    mirror.index.objects(),
                    mirror.guests.size(),
                    why);
            if (mirror.district.isGlobe()) {
                long bytes = Math.min(mirror.bytes(), limits.mostBytes());
                credit.fine(mirror.key.hashCode(), (double) bytes / BYTES_PER_OWED_PART);
            } else {
                double bytesPerPart = mirror.isReady() ? BYTES_PER_PART : BYTES_PER_OWED_PART;
                widenings.owe(mirror.source.firstBytes() / bytesPerPart - mirror.gain);
            }
            mirror.close();
        }
    }
}

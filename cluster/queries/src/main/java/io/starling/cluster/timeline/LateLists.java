package io.starling.cluster.timeline;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.follows.Follows;
import io.starling.cluster.wire.ClearTimes;
import io.starling.cluster.wire.Edition;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LateList;
import io.starling.cluster.wire.LateSpot;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The gateways' lists of late writes, and which of them the cuts rest on. Whatever is missing here makes a whole space stale. */
public final class LateLists {
    private static final int MOST_SPOTS = 400_000;
    private static final int SPOT_BYTES = 200;
    private static final int ROOM_PARTS = 16;
    private static final long SWEEP_NANOS = Freshness.PROMISED_NANOS / 2;
    private static final long ASK_NANOS = Freshness.PROMISED_NANOS;

    /** A list that no cut names is kept for so long after its last message. */
    private static final long KEPT_NANOS = 4 * Freshness.PROMISED_NANOS;

    private record Listed(Spot spot, Spots all) {}

    /** One process's. */
    private static final class Copy {
        final Int2ObjectOpenHashMap<Listed> open = new Int2ObjectOpenHashMap<>();

        /** 0 while it is not whole. */
        long serial;

        long from;
        long through;
        long heardNanos;
        long askNanos;

        Copy(long nowNanos) {
            heardNanos = nowNanos;
            askNanos = nowNanos;
        }
    }

    /** The snapshots before {@link #until} are clear only with this edition. */
    private static final class Need {
        Edition edition = Edition.getDefaultInstance();
        long until;
    }

    private final Env env;
    private final Follows.Cuts cuts;

    /** So many of the node's actors each keep a copy, within one limit. */
    private final int actors;

    private final Map<Long, Copy> copies = new LinkedHashMap<>();
    private final Map<String, Map<Long, Need>> needs = new TreeMap<>();
    private final Map<Integer, Spots> spots = new HashMap<>();
    private ClearTimes newest = ClearTimes.getDefaultInstance();
    private int count;
    private long sweptNanos;

    /** The spots of earlier snapshots are gone. */
    private long sweptBefore;

    LateLists(Env env, Follows.Cuts cuts, int actors) {
        this.actors = actors;
        this.env = env;
        this.cuts = cuts;
        sweptNanos = env.nanos();
    }

    /** Null if there are none, and no cut rests on a list of the space. */
    public @Nullable Spots spotsOf(int space) {
        return spots.isEmpty() ? null : spots.get(space);
    }

    public void onList(Address from, LateList list) {
        Copy copy = copies.computeIfAbsent(list.getIncarnation(), unknown -> new Copy(env.nanos()));
        if (list.getSerial() <= copy.serial) {
            return;
        }
        copy.heardNanos = env.nanos();
        boolean fits = count + list.getBegunCount()
                <= Math.min(MOST_SPOTS, env.room().limitBytes() / ROOM_PARTS / SPOT_BYTES / actors);
        if (!fits || list.getWhole() || copy.serial == 0 || list.getSerial() != copy.serial + 1) {
            clear(copy);
            if (!fits || !(list.getWhole() || list.getAfresh())) {
                askForWhole(copy, from.node());
                return;
            }
            copy.from = list.getFrom();
        }
        copy.serial = list.getSerial();
        copy.through = list.getThrough();
        begin(copy, list);
        for (int at = 0; at < list.getEndedCount(); at++) {
            end(copy.open.remove(list.getEnded(at)), list.getEndedBy());
        }
    }

    void onCut(long snapshot, ClearTimes clear) {
        newest = clear;
        if (clear.getUnlistedCount() == 0 && needs.isEmpty() && copies.isEmpty() && spots.isEmpty()) {
            return;
        }
        needs.values()
                .forEach(ofSpace -> ofSpace.values().forEach(need -> need.until = Math.min(need.until, snapshot)));
        clear.getUnlistedMap()
                .forEach((space, unlisted) -> unlisted.getEditionsList().forEach(edition -> {
                    Need need = needs.computeIfAbsent(space, unknown -> new LinkedHashMap<>())
                            .computeIfAbsent(edition.getIncarnation(), unknown -> new Need());
                    need.edition = edition;
                    need.until = Long.MAX_VALUE;
                    spots.computeIfAbsent(edition.getSpace(), unknown -> new Spots());
                    Copy copy = copies.computeIfAbsent(edition.getIncarnation(), unknown -> new Copy(env.nanos()));
                    copy.heardNanos = env.nanos();
                    if (copy.serial < edition.getSerial()) {
                        askForWhole(copy, edition.getNode());
                    }
                }));
        if (env.nanos() - sweptNanos >= SWEEP_NANOS) {
            sweep(snapshot);
        }
    }

    /** For the space with this name and number. */
    Leave leave(String name, int space, long dueNanos, long nowNanos) {
        Spots own = spotsOf(space);
        if (own == null) {
            return Leave.none(dueNanos);
        }
        long from = sweptBefore;
        long through = Leave.ENDLESS;
        for (Need need : needs.getOrDefault(name, Map.of()).values()) {
            Copy copy = copies.get(need.edition.getIncarnation());
            if (copy == null || copy.serial < need.edition.getSerial() || need.edition.getSpace() != space) {
                from = Math.max(from, need.until);
            } else if (copy.through >= need.until
                    || cuts.lagNanos(copy.through, nowNanos) < Freshness.LIST_WAIT_NANOS) {
                from = Math.max(from, Math.min(copy.from, need.until));
                through = copy.through >= need.until ? through : Math.min(through, copy.through);
            } else {
                from = Math.max(from, need.until);
            }
        }
        for (Spot spot : own.anywhere) {
            from = spot.triedNanos - dueNanos < 0 ? Math.max(from, spot.until) : from;
        }
        return from > through ? Leave.none(dueNanos) : new Leave(dueNanos, from, through);
    }

    private void begin(Copy copy, LateList list) {
        long now = env.nanos();
        long byTimeNanos = newest.getMadeNanos() + MICROSECONDS.toNanos(list.getSaidTime() - newest.getTime());
        long saidNanos = now + Math.min(0, byTimeNanos - now);
        Map<Spots, List<Spot>> batches = new LinkedHashMap<>();
        for (LateSpot told : list.getBegunList()) {
            var spot = new Spot(
                    told.getLonE7(),
                    told.getLatE7(),
                    told.getId(),
                    list.getSenders(told.getSender()),
                    saidNanos - MILLISECONDS.toNanos(told.getAgeMs()));
            Spots all = spots.computeIfAbsent(told.getSpace(), unknown -> new Spots());
            all.onBegun(spot);
            copy.open.put(told.getKey(), new Listed(spot, all));
            (told.hasLonE7() ? batches.computeIfAbsent(all, unknown -> new ArrayList<>()) : all.anywhere).add(spot);
        }
        batches.forEach(Spots::add);
        setCount(count + list.getBegunCount());
    }

    private static void end(@Nullable Listed listed, long until) {
        if (listed != null) {
            listed.spot.until = until;
            listed.all.onEnded();
        }
    }

    /** The snapshots that have rested on it can do so again only once it is whole, and from that list's start on. */
    private static void clear(Copy copy) {
        copy.open.values().forEach(listed -> end(listed, 0));
        copy.open.clear();
        copy.serial = 0;
    }

    private void askForWhole(Copy copy, String node) {
        if (env.nanos() - copy.askNanos >= 0) {
            copy.askNanos = env.nanos() + ASK_NANOS;
            env.send(
                    new Address(node, Address.WRITES),
                    Envelope.newBuilder().setLate(LateList.getDefaultInstance()).build());
        }
    }

    private void sweep(long snapshot) {
        sweptNanos = env.nanos();
        sweptBefore = snapshot - NANOSECONDS.toMicros(Freshness.PROMISED_NANOS);
        needs.values().removeIf(ofSpace -> {
            ofSpace.values().removeIf(need -> need.until <= sweptBefore);
            return ofSpace.isEmpty();
        });
        copies.values().stream().filter(this::isAbandoned).forEach(LateLists::clear);
        copies.values().removeIf(this::isAbandoned);
        Set<Integer> needed = needs.values().stream()
                .flatMap(ofSpace -> ofSpace.values().stream())
                .map(need -> need.edition.getSpace())
                .collect(Collectors.toSet());
        int left = 0;
        for (var each = spots.entrySet().iterator(); each.hasNext(); ) {
            Map.Entry<Integer, Spots> space = each.next();
            int own = space.getValue().sweep(sweptBefore);
            left += own;
            if (own == 0 && !needed.contains(space.getKey())) {
                each.remove();
            }
        }
        setCount(left);
    }

    private boolean isAbandoned(Copy copy) {
        return sweptNanos - copy.heardNanos > KEPT_NANOS;
    }

    private void setCount(int next) {
        env.room().charge((long) (next - count) * SPOT_BYTES);
        count = next;
    }
}

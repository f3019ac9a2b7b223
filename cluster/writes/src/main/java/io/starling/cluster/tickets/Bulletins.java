package io.starling.cluster.tickets;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.math.LongMath;
import io.starling.cluster.cuts.ClusterClock;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LateList;
import io.starling.cluster.wire.LateSpot;
import io.starling.cluster.wire.Peer;
import io.starling.model.geo.Place;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the spots at which a node's late writes could change results, and tells the gateways how they change. */
final class Bulletins {
    /** In place of a {@link Place}. */
    static final long ANYWHERE = Long.MIN_VALUE;

    /** It counts from when its write was tried. */
    record Spot(int key, long place, LateWrite write) {}

    private final Env env;
    private final ClusterClock clock;
    private final Set<Spot> spots = new LinkedHashSet<>();
    private final List<Spot> begun = new ArrayList<>();
    private final LateList.Builder next = LateList.newBuilder();
    private List<Peer> gateways = List.of();
    /** Then the next message is the whole list, and no gateway needs to have had the earlier ones. */
    private boolean wasEmpty = true;

    private long emptyBy;
    private int keys;
    private long serial;
    private long through;
    private long endedBy;

    Bulletins(Env env, ClusterClock clock) {
        this.env = env;
        this.clock = clock;
    }

    void setGateways(List<Peer> all) {
        gateways = all;
    }

    Spot begin(long place, LateWrite write) {
        var spot = new Spot(++keys, place, write);
        spots.add(spot);
        begun.add(spot);
        return spot;
    }

    /** It still counts for the snapshots before this one. */
    void end(@Nullable Spot spot, long snapshot) {
        if (spot != null && spots.remove(spot)) {
            next.addEnded(spot.key);
            endedBy = Math.max(endedBy, snapshot);
        }
    }

    boolean hasNews(long reached) {
        return !begun.isEmpty() || next.getEndedCount() > 0 || (reached != through && serial > 0);
    }

    /** Takes the snapshot up to which the spots are complete, and returns the serial. One whose link is full asks for all later. */
    long send(long reached) {
        through = reached;
        serial++;
        Envelope news = finish(next.setAfresh(wasEmpty).setFrom(emptyBy), begun);
        wasEmpty = spots.isEmpty();
        emptyBy = endedBy;
        gateways.forEach(gateway -> send(new Address(gateway.getNode(), Address.QUERIES), news));
        next.clear();
        begun.clear();
        return serial;
    }

    /** Follows {@link #send}, with no change in between. */
    void sendWhole(Collection<Address> askers) {
        Envelope whole = finish(LateList.newBuilder().setWhole(true).setFrom(endedBy), spots);
        askers.forEach(asker -> send(asker, whole));
    }

    private void send(Address to, Envelope list) {
        if (env.hasRoom(to, Traffic.LIVE)) {
            env.send(to, list);
        }
    }

    private Envelope finish(LateList.Builder list, Collection<Spot> some) {
        long now = env.nanos();
        Map<String, Integer> senders = new HashMap<>();
        for (Spot spot : some) {
            TicketBook.Entry ticket = spot.write.question.ticket();
            LateSpot.Builder told = LateSpot.newBuilder()
                    .setKey(spot.key)
                    .setSpace(spot.write.space)
                    .setId(spot.write.id)
                    .setAgeMs((int)
                            LongMath.divide(now - ticket.triedNanos, MILLISECONDS.toNanos(1), RoundingMode.CEILING))
                    .setSender(senders.computeIfAbsent(
                            ticket.sender, name -> list.addSenders(name).getSendersCount() - 1));
            if (spot.place != ANYWHERE) {
                told.setLonE7(Place.lon(spot.place)).setLatE7(Place.lat(spot.place));
            }
            list.addBegun(told.build());
        }
        list.setIncarnation(env.incarnation())
                .setSerial(serial)
                .setSaidTime(clock.micros(now))
                .setThrough(through)
                .setEndedBy(endedBy);
        return Envelope.newBuilder().setLate(list).build();
    }
}

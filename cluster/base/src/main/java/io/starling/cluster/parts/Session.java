package io.starling.cluster.parts;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.RegionMessage;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Either end of a session between a gateway and a host. It numbers the messages and keeps them until the other end has
 * heard them, so that each arrives once and in order. They leave as the link has room. Only a gap that the other end has
 * seen makes any leave again, once for each gap, so a loss shows only with the next message or signal.
 */
public final class Session {
    /** An idle link is given at once what it has shown that it can carry in this time. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MOST_GROWTH = 8;

    private record Kept(RegionMessage message, long nanos) {}

    private final Env env;
    private final Address peer;
    private final long gatewayIncarnation;
    private final long id;
    private final ArrayDeque<Kept> underWay = new ArrayDeque<>();
    private final ArrayDeque<Kept> waiting = new ArrayDeque<>();
    private long unheardBytes;
    private long numbered;
    private long posted;
    private int attempt = 1;
    private long received;
    private int missedAttempt;

    // When a message last found the link idle, how much has been sent since, and how much may be without more room.
    private long burstNanos;
    private long burstBytes;
    private long mostBurstBytes;

    public Session(Env env, Address peer, long gatewayIncarnation, long id) {
        this.env = env;
        this.peer = peer;
        this.gatewayIncarnation = gatewayIncarnation;
        this.id = id;
    }

    public long id() {
        return id;
    }

    public Address peer() {
        return peer;
    }

    public boolean owns(RegionMessage message) {
        return message.getSession() == id && message.getGatewayIncarnation() == gatewayIncarnation;
    }

    /** Whether a message would leave at once. If not, the actor gets a turn when that has changed. */
    public boolean hasRoom() {
        return waiting.isEmpty() && linkHasRoom();
    }

    /** Whether some messages wait for room. */
    public boolean isBackedUp() {
        return !waiting.isEmpty();
    }

    public void send(RegionMessage.Builder message) {
        RegionMessage built = message.setNumber(++numbered).build();
        waiting.add(new Kept(built, env.nanos()));
        unheardBytes += built.getSerializedSize();
        flush();
    }

    /**
     * Says that this end is alive, and what it has heard. Only one that keeps its place in line can show a gap.
     *
     * @param pressing whether it should also pass all that waits, as it does anyway on a full link
     */
    public void signal(RegionMessage.Builder message, boolean pressing) {
        boolean room = env.hasRoom(peer, Traffic.LIVE);
        if (pressing || !room) {
            post(message.setSignal(true), Traffic.URGENT);
        }
        if (room) {
            post(message.setSignal(true).setNumber(numbered - waiting.size()), Traffic.LIVE);
        }
    }

    /** Sends the messages that have waited, as far as there is room. */
    public void flush() {
        while (!waiting.isEmpty() && linkHasRoom()) {
            RegionMessage message = waiting.getFirst().message;
            underWay.add(waiting.removeFirst());
            addToBurst(message.getSerializedSize());
            post(message.toBuilder(), message.getNumber() > posted ? Traffic.LIVE : Traffic.REPEAT);
            posted = Math.max(posted, message.getNumber());
        }
    }

    /** Returns whether the message is the next one. If not, it must change no part. */
    public boolean receive(RegionMessage message) {
        forget(underWay, message.getHeard());
        forget(waiting, message.getHeard());
        boolean next = !message.getSignal() && message.getNumber() == received + 1;
        if (next) {
            received++;
            missedAttempt = 0;
        } else if (message.getNumber() > received) {
            missedAttempt = Math.max(missedAttempt, message.getAttempt());
        }
        if (message.getMissed() == attempt) {
            attempt++;
            while (!underWay.isEmpty()) {
                waiting.addFirst(underWay.removeLast());
            }
        }
        flush();
        return next;
    }

    /** Whether the other end should be told soon that a message was lost. */
    public boolean hasMissed() {
        return missedAttempt != 0;
    }

    public boolean isUnused() {
        return numbered == 0;
    }

    /** How old the oldest message is that the other end has not confirmed, or -1 if there is none. */
    public long unheardNanos(long nowNanos) {
        Kept oldest = underWay.isEmpty() ? waiting.peekFirst() : underWay.getFirst();
        return oldest == null ? -1 : nowNanos - oldest.nanos;
    }

    /** The number of the last message. */
    long numbered() {
        return numbered;
    }

    /** The other end has confirmed all messages up to this one. */
    long heard() {
        return numbered - underWay.size() - waiting.size();
    }

    public long unheardBytes() {
        return unheardBytes;
    }

    /** A backlog leaves only when the turn ends, so its room alone would keep a busy actor late on the widest link. */
    private boolean linkHasRoom() {
        return env.hasRoom(peer, Traffic.LIVE)
                || (burstBytes < mostBurstBytes && env.nanos() - burstNanos < BURST_NANOS);
    }

    private void addToBurst(int bytes) {
        if (env.backlog(peer, Traffic.LIVE) == 0 && env.hasRoom(peer, Traffic.LIVE)) {
            long now = env.nanos();
            mostBurstBytes = burstBytes * BURST_NANOS / Math.max(BURST_NANOS / MOST_GROWTH, now - burstNanos);
            burstNanos = now;
            burstBytes = 0;
        }
        burstBytes += bytes;
    }

    private void forget(ArrayDeque<Kept> messages, long heard) {
        while (!messages.isEmpty() && messages.getFirst().message.getNumber() <= heard) {
            unheardBytes -= messages.removeFirst().message.getSerializedSize();
        }
    }

    private void post(RegionMessage.Builder message, Traffic traffic) {
        message.setGatewayIncarnation(gatewayIncarnation).setSession(id).setAttempt(attempt);
        message.setHeard(received).setMissed(missedAttempt);
        env.send(peer, Envelope.newBuilder().setRegion(message).build(), traffic);
    }
}

package io.starling.cluster.region;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.RegionMessage;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Either end of a session between a gateway and a host. It numbers the messages and keeps them until the other end has
 * heard them, so that each arrives once and in order. A loss shows only with the next message.
 */
public final class Session {
    /** The other end goes on saying that it has missed some until the repeats have reached it. */
    private static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Sent(RegionMessage message, long nanos) {}

    private final Env env;
    private final Address peer;
    private final long gatewayIncarnation;
    private final long id;
    private final ArrayDeque<Sent> unheard = new ArrayDeque<>();
    private long unheardBytes;
    private long sent;
    private long received;
    private boolean missed;
    private long missedNanos;
    private long repeatedNanos;

    public Session(Env env, Address peer, long gatewayIncarnation, long id) {
        this.env = env;
        this.peer = peer;
        this.gatewayIncarnation = gatewayIncarnation;
        this.id = id;
        repeatedNanos = env.nanos() - REPEAT_NANOS;
    }

    public long id() {
        return id;
    }

    public boolean owns(RegionMessage message) {
        return message.getSession() == id && message.getGatewayIncarnation() == gatewayIncarnation;
    }

    public void send(RegionMessage.Builder message) {
        message.setGatewayIncarnation(gatewayIncarnation).setSession(id).setNumber(++sent);
        RegionMessage built = post(message);
        unheard.add(new Sent(built, env.nanos()));
        unheardBytes += built.getSerializedSize();
    }

    /** Returns whether the message is the next one. If not, its body must be ignored. */
    public boolean receive(RegionMessage message) {
        while (!unheard.isEmpty() && unheard.getFirst().message.getNumber() <= message.getHeard()) {
            unheardBytes -= unheard.removeFirst().message.getSerializedSize();
        }
        boolean next = message.getNumber() == received + 1;
        if (message.getNumber() > received) {
            missedNanos = missed ? missedNanos : env.nanos();
            missed = !next;
            received += next ? 1 : 0;
        }
        if (message.getMissed() && env.nanos() - repeatedNanos >= REPEAT_NANOS) {
            repeatedNanos = env.nanos();
            unheard.forEach(each -> post(each.message.toBuilder()));
        }
        return next;
    }

    /** Whether the other end should be told soon that a message was lost. */
    public boolean hasMissed() {
        return missed;
    }

    /** Whether sending again does not help. The messages that are kept would grow without bound. */
    public boolean isStuck(long nowNanos) {
        return unheardNanos(nowNanos) > STUCK_NANOS || (missed && nowNanos - missedNanos > STUCK_NANOS);
    }

    public boolean isUnused() {
        return sent == 0;
    }

    /** How long ago the oldest message that the other end has not confirmed was sent, or -1 if there is none. */
    public long unheardNanos(long nowNanos) {
        return unheard.isEmpty() ? -1 : nowNanos - unheard.getFirst().nanos;
    }

    public long unheardBytes() {
        return unheardBytes;
    }

    private RegionMessage post(RegionMessage.Builder message) {
        RegionMessage built = message.setHeard(received).setMissed(missed).build();
        env.send(peer, Envelope.newBuilder().setRegion(built).build());
        return built;
    }
}

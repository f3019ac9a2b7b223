package io.starling.cluster.copies;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.LedgerMessage;

/** Sends the ledger's messages. */
public final class Mail {
    /** A bundle is sent once it has this size. */
    public static final int ENOUGH_BYTES = 1 << 20;

    private Mail() {}

    public static void send(Env env, Address to, LedgerMessage.Builder message) {
        send(env, to, message, Traffic.LIVE);
    }

    public static void send(Env env, Address to, LedgerMessage.Builder message, Traffic traffic) {
        env.send(to, Envelope.newBuilder().setLedger(message).build(), traffic);
    }

    /** How large a page for a reader may be now. It is small while the link is full, so that readers cannot swamp that. */
    public static int pageBytes(Env env, Address to, int usualBytes) {
        return env.hasRoom(to, Traffic.LIVE) ? usualBytes : usualBytes / 64;
    }

    public static void sendRepair(Env env, Address to, LedgerMessage.Builder message) {
        env.send(to, Envelope.newBuilder().setLedger(message).build(), Traffic.REPAIR);
    }

    public static void toLedger(Env env, String node, LedgerMessage.Builder message) {
        send(env, new Address(node, Address.LEDGER), message);
    }
}

package io.starling.cluster.relay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.Bundle;
import io.starling.cluster.wire.Envelope;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The actor of a relay, which sorts parcels on their way to and from a group of region hosts.
 *
 * <p>A host can do nothing with a snapshot until every ledger node has reached it, and a gateway nothing until every
 * host has. So the relay holds parcels until all their senders have moved on, which delays no result.
 */
public final class Forwarder implements Actor {
    private static final long LEAST_WAIT_MICROS = 4_000;
    private static final long MOST_WAIT_MICROS = 50_000;

    /** A sender this far behind the newest one has failed, or has nothing more to say. */
    private static final long FORGET_MICROS = 500_000;

    private final Env env;
    private final Parcels parcels = new Parcels();
    private final Senders senders;
    /** Urgent parcels and repair belong to no round. */
    private final Bundles prompt;

    private final Round toHosts;
    private final Round fromHosts;

    public Forwarder(Env env) {
        this.env = env;
        senders = new Senders(env, parcels);
        prompt = new Bundles(env);
        // Orders come a while before the feeds, and would wake a host once more if they did not wait for those.
        toHosts = new Round(1);
        fromHosts = new Round(0.5);
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        if (message.hasBundle()) {
            senders.onBundle(from);
            (from.slot() >= Address.FIRST_HOST ? fromHosts : toHosts).add(from, message.getBundle());
            env.recycle(message);
        }
    }

    @Override
    public void onRoom(Address to) {
        senders.onRoom(to);
    }

    @Override
    public void onLoss(Address to) {
        senders.onLoss(to);
    }

    @Override
    public void onIdle() {
        prompt.send();
        toHosts.review();
        fromHosts.review();
    }

    /** The parcels that are being gathered in one direction. */
    private final class Round {
        private final Bundles bundles = new Bundles(env);
        private final Timer patience = new Timer(env, this::send);
        private final Map<Address, Long> reached = new LinkedHashMap<>();
        private final double patienceShare;
        private long common;
        private long waitMicros = LEAST_WAIT_MICROS;
        private boolean moved;

        /** Takes for what share of the time between snapshots a late sender holds the others' parcels. */
        Round(double patienceShare) {
            this.patienceShare = patienceShare;
        }

        void add(Address from, Bundle bundle) {
            Traffic precedence = Bundles.precedenceOf(bundle);
            Parcels.read(bundle.getParcels(), (sender, to, envelope) -> {
                var way = new Way(parcels.addressOf(to), precedence);
                senders.onParcel(from, way);
                (precedence == Traffic.LIVE ? bundles : prompt).add(way, sender, to, envelope);
            });
            if (bundle.getSnapshot() != 0) {
                reached.merge(from, bundle.getSnapshot(), Math::max);
                moved = true;
            }
        }

        void review() {
            if (moved) {
                moved = false;
                long newest = Collections.max(reached.values());
                reached.values().removeIf(snapshot -> newest - snapshot > FORGET_MICROS);
                long least = Collections.min(reached.values());
                if (least > common) {
                    waitMicros = Math.max(LEAST_WAIT_MICROS, Math.min(MOST_WAIT_MICROS, (long)
                            (patienceShare * (double) (least - common))));
                    send();
                }
                common = least;
            }
            if (!bundles.isEmpty()) {
                patience.setBy(env.nanos() + MICROSECONDS.toNanos(waitMicros));
            }
        }

        private void send() {
            patience.cancel();
            bundles.send();
        }
    }
}

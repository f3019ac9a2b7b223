package io.starling.cluster.placement;

import io.starling.cluster.wire.NodeRecord.Drain;
import java.util.ArrayList;
import java.util.List;

/** A host, with what has been learnt about it and what it will carry once the steps under way are done. */
final class Worker {
    /** Only so many of a host's threads get boxes before the load shows that it needs more. */
    private static final int FIRST_THREADS = 4;

    Host host;

    /** Its place among this round's hosts, and the numbers of its machine and zone. */
    int number;

    int machine;
    int zone;

    final List<Copy> copies = new ArrayList<>();

    /** In threads of the usual speed. */
    double load;

    /** How many times longer it has lately taken than its twins for the same rows. */
    double beside = 1;

    /** What follows from that for its speed. */
    double slowness = 1;

    /** The time that its regions have lately taken, as a share of each of its threads. */
    double busy;

    /** Whether the load is too small to be worth its rounds. */
    boolean inReserve = true;

    /** Whether the hosts that come before it leave it enough of their cores. */
    boolean hasCores;

    final Evidence heavy = new Evidence();
    final Evidence light = new Evidence();
    final Budget.Account account;

    Worker(Host host, long nowNanos) {
        this.host = host;
        account = new Budget.Account(nowNanos);
    }

    String name() {
        return host.process().getNode();
    }

    /** Whether it should keep its copies. */
    boolean keeps() {
        return host.drain() != Drain.FULL && host.capacity() > 0;
    }

    /** Whether it should have queries. */
    boolean stays() {
        return host.drain() == Drain.NONE && host.capacity() > 0;
    }

    /** Whether the map is drawn for it. */
    boolean works() {
        return stays() && !inReserve;
    }

    /** Whether it may be given work. */
    boolean takes() {
        return stays() && !host.silent();
    }

    /** Whether it has time left for a step. */
    boolean hasTime() {
        return threadBusy() < 1 - Budget.THREAD_SHARE;
    }

    /** The share of recent time that it worked, for its regions or not. */
    double threadBusy() {
        return host.report() == null ? 0 : host.report().getBusy();
    }

    double usedCores() {
        return host.report() == null ? 0 : host.threads() * host.report().getCpu();
    }

    /** In threads. */
    double capacity() {
        return host.threads() * host.capacity();
    }

    double firstThreads() {
        return Math.min(FIRST_THREADS, host.threads()) * host.capacity();
    }

    /** A host that should have nothing may still be all that is left. */
    double speed() {
        return host.threads() * (host.capacity() > 0 ? host.capacity() : 1) / slowness;
    }

    /** How full each of its threads would be with this much more. */
    double levelWith(double more) {
        return (load + more) / speed();
    }

    double level() {
        return levelWith(0);
    }
}

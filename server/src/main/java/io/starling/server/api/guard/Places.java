package io.starling.server.api.guard;

import io.netty.util.AttributeKey;
import io.starling.server.api.intake.Connection;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares a limit of connections among the holders of tokens. Any thread may call, but for one connection only its loop.
 *
 * <p>A newcomer's token is not known yet, so it always gets in as a <i>stranger</i>, if need be for the oldest other one
 * from the network that has most.
 * Once it has shown a role it needs a place. If none is free, the holder who has most gives up its newest.
 */
public final class Places {
    /** Strangers may always be a tenth as many as the limit, and this many, so that they seldom end each other's greetings. */
    private static final int LEAST_STRANGERS = 16;

    /** A passed connection needs a place of both nodes. */
    private static final AttributeKey<Queue<Guest>> UNPLACED = AttributeKey.valueOf("unplaced");

    private static final AttributeKey<String> DENIAL = AttributeKey.valueOf("denial");

    private final int most;
    private final int spare;
    private final NavigableSet<Guest> strangers = newGroup();
    private final NavigableSet<Guest> passed = newGroup();
    private final Map<String, NavigableSet<Guest>> byHolder = new HashMap<>();
    private final Map<String, NavigableSet<Guest>> strangersByNetwork = new HashMap<>();

    /** The same sets, largest first. */
    private final NavigableSet<NavigableSet<Guest>> crowds =
            new TreeSet<>(Comparator.<NavigableSet<Guest>>comparingInt(crowd -> -crowd.size())
                    .thenComparingLong(crowd -> crowd.first().number));

    private int guests;
    private long entered;

    private final class Guest {
        final Connection connection;
        final long number = entered++;

        @Nullable
        NavigableSet<Guest> group;

        Guest(Connection connection) {
            this.connection = connection;
        }

        Places host() {
            return Places.this;
        }
    }

    public Places(int most) {
        this.most = most;
        spare = Math.max(LEAST_STRANGERS, most / 10);
    }

    public static String refusal(int most) {
        return "this node is at its limit of " + most + " connections; use another node";
    }

    /** Returns false only if the gateways have not kept up with ending those that were passed to them. */
    public synchronized boolean enter(Connection connection) {
        if (passed.size() - most >= 2 * spare) {
            return false;
        }
        if (guests >= most && strangers.size() >= spare) {
            end(crowds.first().first());
        }
        var guest = new Guest(connection);
        move(guest, strangers);
        connection.attr(UNPLACED).setIfAbsent(new ArrayDeque<>(2));
        connection.attr(UNPLACED).get().add(guest);
        connection.whenClosing(() -> move(guest, null));
        return true;
    }

    /** Only its gateway can tell whose it is, and that one shares this node's limit out. */
    public static void onPassed(Connection connection) {
        Queue<Guest> unplaced = connection.attr(UNPLACED).getAndSet(null);
        if (unplaced != null) {
            unplaced.forEach(guest -> guest.host().pass(guest));
        }
    }

    /** For one beyond the limit of files, or that of a node without tokens, which shares nothing out. */
    public static void deny(Connection connection, String reason) {
        connection.attr(DENIAL).set(reason);
    }

    /** For a connection that has shown a role. Returns why it has no place, or empty. It keeps its first holder. */
    public static Optional<String> take(Connection connection, Supplier<String> holder) {
        if (connection.hasAttr(DENIAL)) {
            return Optional.of(connection.attr(DENIAL).get());
        }
        Queue<Guest> unplaced = connection.attr(UNPLACED).get();
        for (; unplaced != null && !unplaced.isEmpty(); unplaced.remove()) {
            Places host = unplaced.element().host();
            if (!host.seat(unplaced.element(), holder.get())) {
                return Optional.of(refusal(host.most));
            }
        }
        return Optional.empty();
    }

    private synchronized void pass(Guest guest) {
        if (guest.group != null) {
            move(guest, passed);
        }
    }

    private synchronized boolean seat(Guest guest, String holder) {
        if (guest.group == null) {
            return false;
        }
        NavigableSet<Guest> own = byHolder.computeIfAbsent(holder, unused -> newGroup());
        if (guests - strangers.size() >= most) {
            NavigableSet<Guest> largest = byHolder.values().stream()
                    .max(Comparator.comparingInt(NavigableSet::size))
                    .orElseThrow();
            if (largest.size() <= own.size() + 1) {
                return false;
            }
            end(largest.last());
        }
        move(guest, own);
        return true;
    }

    private void end(Guest guest) {
        move(guest, null);
        guest.connection.abortAfter(0);
    }

    private synchronized void move(Guest guest, @Nullable NavigableSet<Guest> to) {
        if (guest.group == strangers || to == strangers) {
            moveInCrowd(guest, to == strangers);
        }
        if (guest.group != null) {
            guest.group.remove(guest);
            guests--;
        }
        guest.group = to;
        if (to != null) {
            to.add(guest);
            guests++;
        }
    }

    private void moveInCrowd(Guest guest, boolean joins) {
        NavigableSet<Guest> crowd = strangersByNetwork.computeIfAbsent(guest.connection.network, unused -> newGroup());
        if (!crowd.isEmpty()) {
            crowds.remove(crowd);
        }
        if (joins) {
            crowd.add(guest);
        } else {
            crowd.remove(guest);
        }
        if (crowd.isEmpty()) {
            strangersByNetwork.remove(guest.connection.network);
        } else {
            crowds.add(crowd);
        }
    }

    private static NavigableSet<Guest> newGroup() {
        return new TreeSet<>(Comparator.comparingLong(guest -> guest.number));
    }
}

package io.starling.cluster.consensus;

import io.starling.cluster.wire.RaftIdentity;
import io.starling.cluster.wire.Roster;
import io.starling.cluster.wire.Standing;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The node knows of no group. The first seed makes one when it is told to, if all the other seeds are blank too. */
final class Blank implements State {
    /** How long the seeds have to answer before an order to found the group lapses. */
    private static final long ORDER_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Local local;
    private final Moves moves;

    /** Whether this process made up the id of its seat, so that no forgotten vote can bear it. */
    private final boolean seatIsUnused;

    /** By seed, the id of the seat that it has offered. */
    private final Map<String, Long> founders = new TreeMap<>();

    private long probe;
    private long probedNanos;

    Blank(Local local, Moves moves) {
        this.local = local;
        this.moves = moves;
        seatIsUnused = local.seeds.contains(local.name)
                && !local.file.isUnreadable()
                && local.seat().getId() == 0;
        if (seatIsUnused) {
            // The id is saved so that a restart during the founding does not leave its seat empty.
            local.file.become(RaftIdentity.newBuilder().setSeat(local.newId()));
        }
    }

    /** Asks the seeds for their seats. What they answered to an order that has lapsed counts no more. */
    void found() {
        if (local.seeds.indexOf(local.name) != 0 || local.seat().getId() == 0) {
            return;
        } else if (!isOrdered()) {
            probe = local.newId();
            probedNanos = local.env.nanos();
            founders.clear();
        }
        local.send(local.seeds, local.standing().setProbe(probe));
        addFounder(local.name, local.seat().getId());
    }

    private boolean isOrdered() {
        return probe != 0 && local.env.nanos() - probedNanos < ORDER_NANOS;
    }

    @Override
    public void onStanding(String from, Standing heard) {
        if (isOrdered() && heard.getEcho() == probe && heard.getSeat() != 0) {
            addFounder(from, heard.getSeat());
        }
    }

    private void addFounder(String seed, long seatId) {
        founders.put(seed, seatId);
        if (founders.keySet().containsAll(local.seeds)) {
            var roster = Roster.newBuilder();
            founders.forEach((node, id) -> roster.addVoters(Rosters.seat(node, id)));
            var group = Standing.newBuilder().setGroup(local.newId()).setFounders(roster);
            moves.takeUnusedSeat(group.build(), local.seat().getId(), true);
        }
    }

    @Override
    public void reconsiderSeat(Standing heard) {
        if (!Rosters.seats(heard.getFounders(), local.seat())) {
            moves.goSeatless(heard);
        } else if (seatIsUnused) {
            moves.takeUnusedSeat(heard, local.seat().getId(), false);
        } else {
            moves.takeStoredSeat(heard, local.seat().getId());
        }
    }

    @Override
    public void answer(String from, Standing heard) {
        local.answerProbe(from, heard);
    }

    @Override
    public boolean hasChores() {
        return false;
    }
}

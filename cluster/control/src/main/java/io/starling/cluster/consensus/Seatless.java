package io.starling.cluster.consensus;

import io.starling.cluster.wire.Standing;

/** The node knows of the group, and has no seat in it. It only answers, and a leader may invite it. */
final class Seatless implements State {
    private final Local local;
    private final Moves moves;
    private final boolean mayVote;

    /** The id that this process has offered for a new seat, or 0. */
    private long offer;

    Seatless(Local local, Moves moves, boolean mayVote) {
        this.local = local;
        this.moves = moves;
        this.mayVote = mayVote;
    }

    @Override
    public void reconsiderSeat(Standing heard) {
        if (offer != 0) {
            Rosters.madeFrom(heard.getSettled().getRoster(), Rosters.seat(local.name, offer))
                    .ifPresent(granted -> moves.takeUnusedSeat(heard, granted.getId(), false));
        } else if (local.claim().getIndex() == 0 && heard.hasSettled()) {
            moves.goSeatless(heard); // Stores how far the log has come, which dates the folder.
        }
    }

    @Override
    public void answer(String from, Standing heard) {
        if (heard.getInvite() && heard.hasSettled() && mayVote) {
            offer = offer == 0 ? local.newId() : offer;
            long roster = heard.getSettled().getRoster().getIndex();
            local.send(from, local.standing().setOffer(offer).setOfferRoster(roster));
        } else {
            local.answerProbe(from, heard);
        }
    }

    @Override
    public boolean hasChores() {
        return false;
    }
}

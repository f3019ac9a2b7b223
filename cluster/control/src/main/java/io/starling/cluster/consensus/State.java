package io.starling.cluster.consensus;

import io.starling.cluster.wire.Standing;

/** What a node does while it has one kind of place in the Raft group. {@link RaftConsensus} lists the moves. */
sealed interface State permits Blank, Seatless, Recovering, Seated, Leaving {
    /** Takes or gives up a seat, if what a node of the group says calls for that. */
    void reconsiderSeat(Standing heard);

    /** Takes a standing from the same group, or from a node that knows of none. */
    default void onStanding(String from, Standing heard) {}

    /** Sends what the standing asks for, if anything. */
    void answer(String from, Standing heard);

    /** Whether {@link #doChores} is to be called a few times a second. */
    boolean hasChores();

    default void doChores() {}

    /** The ways out of a state, which must do nothing more once it has taken one. */
    interface Moves {
        /** Runs Raft at once. A {@code founder} has made the group, and so calls its first election. */
        void takeUnusedSeat(Standing group, long id, boolean founder);

        /** Takes a seat whose id was on the disk at the start, so that a forgotten vote may bear it. */
        void takeStoredSeat(Standing group, long id);

        void resume(Floor floor, Recovery recovery);

        /** Drops any seat and log, and remembers the group. */
        void goSeatless(Standing group);
    }
}

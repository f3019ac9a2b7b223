package io.starling.cluster.consensus;

import io.starling.cluster.wire.Farewell;
import io.starling.cluster.wire.Standing;
import java.util.List;

/** The node has found a seat on its disk. The disk may be old, so it passes a {@link Recovery} before it uses the seat. */
final class Recovering implements State {
    private final Local local;
    private final RaftFile file;
    private final Moves moves;
    private final Recovery recovery;

    Recovering(Local local, Moves moves) {
        this.local = local;
        this.moves = moves;
        file = local.file;
        recovery = new Recovery(
                local.name, local.claim(), local.maybeRemoved(file.snapshot().getIndex()), file.term(), farewell());
    }

    /** It speaks only for the log beside which it was written. */
    private Farewell farewell() {
        Farewell stored = Leaving.farewellOn(local.env.disk());
        return stored.getLog().equals(file.last()) ? stored : Farewell.getDefaultInstance();
    }

    @Override
    public void reconsiderSeat(Standing heard) {
        if (local.isRemovedBy(heard)) {
            moves.goSeatless(heard);
        }
    }

    @Override
    public void onStanding(String from, Standing heard) {
        recovery.onStanding(from, heard, heard.getEcho() == local.env.incarnation());
        tryToResume();
    }

    @Override
    public void answer(String from, Standing heard) {
        enter(heard.getFence());
        local.answerProbe(from, heard);
    }

    @Override
    public boolean hasChores() {
        return true;
    }

    @Override
    public void doChores() {
        recovery.probe(local, local.standing());
        tryToResume();
    }

    private void tryToResume() {
        boolean alone = file.roster().getVotersList().equals(List.of(local.seat()));
        if (alone && Rosters.behind(file.last(), recovery.newest())) {
            // The group has outgrown this log, and a sole voter would follow nobody.
            moves.goSeatless(local.standing().build());
        } else if (!alone || mayLeadAlone()) {
            recovery.conclude().ifPresent(floor -> {
                enter(recovery.term());
                moves.resume(floor, recovery);
            });
        }
    }

    /** No other voter can show a sole voter's disk to be old, so it heeds every other sign. */
    private boolean mayLeadAlone() {
        return local.hasListened()
                && (!local.isSoleFounder() || recovery.heardFromAll(awaitedSeeds()))
                && !local.growth.outdates(local.group(), file.roster())
                && (!hasHadCompany() || local.freshness.isKnown());
    }

    private List<String> awaitedSeeds() {
        return local.seeds.stream()
                .filter(seed -> !file.identity().getGivenUpList().contains(seed))
                .toList();
    }

    /** Rosters up to 0.4.0 lack the flag, but the founders may show the same. */
    private boolean hasHadCompany() {
        return file.roster().getOutlived() || !local.isSoleFounder();
    }

    private void enter(int term) {
        if (term > file.term()) {
            file.enter(term);
        }
    }
}

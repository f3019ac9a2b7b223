package io.starling.cluster.consensus;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.cluster.env.Disk;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.Farewell;
import io.starling.cluster.wire.Seat;
import io.starling.cluster.wire.Standing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A voter that is being stopped has left Raft, and collects proof that its folder will be its newest. That lets it
 * restart with a bare majority, as it must while a machine or zone is away and keeps its seats.
 *
 * <p>The proof is {@linkplain Receipts a receipt} each from enough voters to make a majority with this one. No later life
 * can use the seat without probing one of them, and that spoils the receipt for any copy of this folder.
 */
final class Leaving implements State {
    private static final String FILE = "farewell";

    private final Local local;
    private final Farewell.Builder farewell;
    private final Runnable done;
    private final long probe;
    private final List<Seat> answered = new ArrayList<>();

    /** @param spentTerm the seat may have voted in any term up to this */
    Leaving(Local local, int spentTerm, Runnable done) {
        this.local = local;
        this.done = done;
        farewell = Farewell.newBuilder().setLog(local.file.last()).setSpentTerm(spentTerm);
        probe = local.newId();
        answered.add(local.seat());
    }

    /** What the last clean stop left. It is empty if there was none, or if the file is damaged. */
    static Farewell farewellOn(Disk disk) {
        if (!disk.list().contains(FILE)) {
            return Farewell.getDefaultInstance();
        }
        try (Disk.File file = disk.open(FILE)) {
            ByteBuffer record = new Records.Reader(file, 0).next();
            return record == null ? Farewell.getDefaultInstance() : Farewell.parseFrom(record);
        } catch (InvalidProtocolBufferException e) {
            return Farewell.getDefaultInstance();
        }
    }

    @Override
    public void reconsiderSeat(Standing heard) {}

    @Override
    public void onStanding(String from, Standing heard) {
        Seat witness = Rosters.seat(from, heard.getSeat());
        if (hasChores()
                && heard.getEcho() == probe
                && heard.hasReceipt()
                && local.file.roster().getVotersList().contains(witness)) {
            answered.add(witness);
            farewell.putReceipts(from, heard.getReceipt().getId());
            if (!hasChores()) {
                store();
                done.run();
            }
        }
    }

    private void store() {
        try (Disk.File file = local.env.disk().open(FILE)) {
            file.truncate(0);
            Records.append(file, 0, ByteBuffer.wrap(farewell.build().toByteArray()));
            file.sync();
        }
    }

    /** Its own receipts would end with the process. */
    @Override
    public void answer(String from, Standing heard) {}

    @Override
    public boolean hasChores() {
        return !Rosters.isMajority(answered, local.file.roster());
    }

    @Override
    public void doChores() {
        local.send(Rosters.voterNames(local.file.roster()), local.standing().setProbe(probe));
    }
}

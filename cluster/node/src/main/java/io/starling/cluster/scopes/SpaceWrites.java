package io.starling.cluster.scopes;

import com.google.protobuf.ByteString;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.api.v1.Watermark;
import io.starling.api.v1.WriteReply;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Intake;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Stamp;
import io.starling.cluster.port.Tickets;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.writes.StampClock;
import io.starling.cluster.writes.WriteRouter;
import io.starling.model.SpacePrefix;
import java.util.Optional;
import java.util.function.Consumer;

/** The way to the ledger for one space other than {@code default}. */
final class SpaceWrites implements WritePort {
    /** Far longer than the recipes let a balancer hold a live write. */
    private static final long LONGEST_WAY_MS = 60_000;

    private static final ByteString OLDER_THAN_SPACE =
            WriteReply.newBuilder().setOlderThanSpace(true).build().toByteString();

    private final WriteRouter router;
    private final Account account;
    private final AdminPort node;

    SpaceWrites(WriteRouter router, Account account, AdminPort node) {
        this.router = router;
        this.account = account;
        this.node = node;
    }

    @Override
    public void write(Writes writes, Arrival arrival, Consumer<ByteString> reply) {
        Stamp stamp = writes.wantsTime() && writes.stamp().sentMs() == 0 ? Stamp.UNTIMED : writes.stamp();
        boolean isOlder = writes.count() > 0 && mayPrecedeSpace(stamp);
        router.write(
                writes.inSpace(account.number),
                isOlder ? new Arrival(arrival.earliestNanos(), Arrival.Kind.OLDER_THAN_SPACE) : arrival,
                isOlder ? refusal -> reply.accept(refusal.concat(OLDER_THAN_SPACE)) : reply);
    }

    @Override
    public boolean mayPrecedeSpace(Stamp stamp) {
        if (stamp.equals(Stamp.UNTIMED)) {
            return account.mayHaveForerunner;
        }
        return StampClock.isBefore(stamp, node.cluster(), account.made())
                || (account.isMadeAgain() && mayBeOlderWithout(stamp));
    }

    /** A stamp of another clock is as good as none. */
    private boolean mayBeOlderWithout(Stamp stamp) {
        long nowMs = router.stampTime();
        return nowMs - StampClock.millisAt(node.cluster(), account.made()) < LONGEST_WAY_MS
                && StampClock.snapshotAt(stamp.sentMs(), node.cluster(), account.made())
                        .isEmpty();
    }

    @Override
    public long made() {
        return account.made();
    }

    @Override
    public Tickets tickets() {
        return router.tickets();
    }

    @Override
    public void vouch(VouchRequest request, Reply<VouchReply> reply) {
        VouchRequest.Builder own = VouchRequest.newBuilder();
        for (Watermark word : request.getWatermarksList()) {
            long seen = word.getSeen() != 0 ? word.getSeen() : word.getSnapshot();
            if (seen == 0 || seen >= account.made()) {
                own.addWatermarks(word.toBuilder().setSource(SpacePrefix.name(account.number, word.getSource())));
            }
        }
        Reply<VouchReply> told = own.getWatermarksCount() == request.getWatermarksCount()
                ? reply
                : reply.after(answer -> answer.toBuilder()
                        .setError("the snapshot is from before the space " + account.name()
                                + " was made; send that of a new reply")
                        .build());
        account.end().ifPresentOrElse(reply::unavailable, () -> router.vouch(own.build(), told));
    }

    @Override
    public void get(String id, Reply<GetReply> reply) {
        router.reads().get(account.number, id, reply);
    }

    @Override
    public Export export() {
        return router.reads().export(account.number, account.made());
    }

    @Override
    public Optional<String> lastingRefusal() {
        return router.lastingRefusal();
    }

    @Override
    public Optional<String> end() {
        return account.end();
    }

    @Override
    public long nanos() {
        return router.nanos();
    }

    @Override
    public long stampTime() {
        return router.stampTime();
    }

    @Override
    public void attach(Intake intake) {
        router.attach(intake);
    }
}

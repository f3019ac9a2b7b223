package io.starling.cluster.scopes;

import com.google.protobuf.ByteString;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.VouchReply;
import io.starling.api.v1.VouchRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Intake;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.writes.WriteRouter;
import io.starling.model.SpacePrefix;
import java.util.Optional;
import java.util.function.Consumer;

/** The way to the ledger for one space other than {@code default}. */
final class SpaceWrites implements WritePort {
    private final WriteRouter router;
    private final Account first;
    private final SpaceGateway spaces;

    SpaceWrites(WriteRouter router, Account first, SpaceGateway spaces) {
        this.router = router;
        this.first = first;
        this.spaces = spaces;
    }

    @Override
    public void write(Writes writes, Arrival arrival, Consumer<ByteString> reply) {
        router.write(writes.inSpace(spaces.successorOf(first).number), arrival, reply);
    }

    @Override
    public void vouch(VouchRequest request, Reply<VouchReply> reply) {
        Account account = spaces.successorOf(first);
        VouchRequest.Builder own = request.toBuilder();
        own.getWatermarksBuilderList()
                .forEach(word -> word.setSource(SpacePrefix.name(account.number, word.getSource())));
        account.end().ifPresentOrElse(reply::unavailable, () -> router.vouch(own.build(), reply));
    }

    @Override
    public void get(String id, Reply<GetReply> reply) {
        router.reads().get(first.number, id, reply);
    }

    @Override
    public Export export() {
        return router.reads().export(first.number);
    }

    @Override
    public Optional<String> lastingRefusal() {
        return router.lastingRefusal();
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

package io.starling.cluster.scopes;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Space;
import io.starling.api.v1.SpaceList;
import io.starling.cluster.events.FenceGateway;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.SpacePort;
import io.starling.cluster.port.Unready;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.queries.QueryGateway;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.spaces.Accounts;
import io.starling.cluster.wire.CommonRow;
import io.starling.cluster.writes.WriteRouter;
import io.starling.model.SpacePrefix;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Hands out the ports of each space, and passes changes of the spaces to the ledger's catalog. */
public final class SpaceGateway implements SpacePort {
    private final WriteRouter writes;
    private final QueryGateway queries;
    private final AdminPort admin;
    private final Accounts accounts;
    private final Ports ofDefault;

    public SpaceGateway(WriteRouter writes, QueryGateway queries, AdminPort admin) {
        this.writes = writes;
        this.queries = queries;
        this.admin = admin;
        accounts = writes.spaces().accounts;
        ofDefault = new Ports(writes, queries, admin, fences(SpacePrefix.DEFAULT), this);
    }

    public Ports ofDefault() {
        return ofDefault;
    }

    @Override
    public Optional<Ports> find(String name) {
        return accounts.named(name)
                .map(account -> account.number == SpacePrefix.DEFAULT
                        ? ofDefault
                        : new Ports(
                                new SpaceWrites(writes, account),
                                new SpaceQueries(queries, account, this),
                                admin,
                                fences(account.number),
                                this));
    }

    @Override
    public boolean isCurrent() {
        return accounts.isCurrent(writes.nanos());
    }

    @Override
    public boolean hasOthers() {
        return accounts.all().size() > 1;
    }

    @Override
    public void list(Reply<SpaceList> reply) {
        writes.spaces().list(0, reply);
    }

    @Override
    public void put(Space space, Reply<Space> reply, Consumer<String> onInvalid) {
        change(CommonRow.newBuilder().setPutSpace(space), result -> {
            switch (result.getOutcome()) {
                case APPLIED ->
                    spread(
                            result,
                            reply,
                            () -> accounts.named(space.getName())
                                    .map(Account::describe)
                                    .orElse(space));
                case INVALID -> onInvalid.accept(result.getError());
                default -> reply.unavailable(result.getError());
            }
        });
    }

    @Override
    public void delete(DeleteSpaceRequest request, Reply<Boolean> reply) {
        change(CommonRow.newBuilder().setDeleteSpace(request), result -> {
            switch (result.getOutcome()) {
                case APPLIED -> spread(result, reply, () -> true);
                case DUPLICATE -> spread(result, reply, () -> false);
                default -> reply.unavailable(result.getError());
            }
        });
    }

    @Override
    public WritePort.Export exportAll() {
        return writes.reads()
                .exportAll(reply -> list(reply.after(listed -> {
                    Map<Integer, Space> byNumber = new TreeMap<>();
                    accounts.all()
                            .forEach(account -> byNumber.put(
                                    account.number,
                                    account.describe().toBuilder()
                                            .clearUse()
                                            .clearMade()
                                            .build()));
                    return byNumber;
                })));
    }

    @Override
    public ClusterStatus show(ClusterStatus status, Sight sight) {
        return new ShownStatus(accounts, sight).of(status);
    }

    /** Why a read must not begin. The name might by now be another space's. */
    Optional<String> objection(Account account) {
        return isCurrent()
                ? account.end()
                : Optional.of(queries.unready().map(Unready::reason).orElse(NOT_CURRENT));
    }

    private FencePort fences(int space) {
        return new FenceGateway(writes.commonRows(), queries.fences(), space);
    }

    private void change(CommonRow.Builder row, Consumer<FenceResult> then) {
        writes.commonRows().offer(List.of(row.build()), (result, index) -> then.accept(result));
    }

    /** Replies once all gateways go by the list that the row has left. */
    private <T> void spread(FenceResult result, Reply<T> reply, Supplier<T> value) {
        writes.spaces().list(result.getSnapshot(), reply.after(listed -> value.get()));
    }
}

package io.starling.cluster.scopes;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Space;
import io.starling.api.v1.SpaceList;
import io.starling.cluster.events.FenceGateway;
import io.starling.cluster.port.AdminPort;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.MapPort;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.SpacePort;
import io.starling.cluster.port.Stamp;
import io.starling.cluster.port.Unready;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.queries.QueryActors;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.spaces.Accounts;
import io.starling.cluster.wire.CommonRow;
import io.starling.cluster.writes.StampClock;
import io.starling.cluster.writes.WriteRouter;
import io.starling.model.SpacePrefix;
import io.starling.model.SpaceRules;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Hands out the ports of each space, and passes changes of the spaces to the ledger's catalog. */
public final class SpaceGateway implements SpacePort {
    private final WriteRouter writes;
    private final QueryActors queries;
    private final AdminPort admin;
    private final Accounts accounts;
    private final Ports ofDefault;

    public SpaceGateway(WriteRouter writes, QueryActors queries, AdminPort admin) {
        this.writes = writes;
        this.queries = queries;
        this.admin = admin;
        accounts = writes.spaces().accounts;
        ofDefault = ports(SpacePrefix.DEFAULT, SpaceRules.DEFAULT, writes, queries);
        admin.followSpaces(accounts::isDeleted);
        queries.atlas.follow(admin::maps);
    }

    public Ports ofDefault() {
        return ofDefault;
    }

    @Override
    public Optional<Ports> find(String name) {
        return accounts.named(name)
                .map(account -> account.number == SpacePrefix.DEFAULT
                        ? ofDefault
                        : ports(
                                account.number,
                                name,
                                new SpaceWrites(writes, account, admin),
                                new SpaceQueries(queries, account, this)));
    }

    @Override
    public long made(String name) {
        return accounts.named(name).map(Account::made).orElse(0L);
    }

    @Override
    public long snapshotAt(Stamp stamp) {
        return stamp.sentMs() == 0 ? 0 : sentAt(stamp).orElse(1);
    }

    @Override
    public long seen(long own, Stamp stamp) {
        return own != 0
                ? own
                : Math.min(sentAt(stamp).orElse(0), writes.spaces().version());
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
        Space plain = space.toBuilder().clearSeen().clearRequestId().build();
        var row = CommonRow.newBuilder().setPutSpace(space.toBuilder().setSeen(orOwn(space.getSeen())));
        Predicate<Space> changes = known -> !SpaceRules.limitsOf(known).equals(SpaceRules.limitsOf(space));
        if (space.getSeen() == 0 && refusesUndated(space.getName(), changes, reply)) {
            return;
        }
        change(row, space.getName(), space.getSeen(), reply, result -> {
            if (result.getOutcome() == Outcome.INVALID) {
                onInvalid.accept(result.getError());
            } else {
                spread(
                        result,
                        reply,
                        () -> accounts.named(space.getName())
                                .map(Account::describe)
                                .orElse(plain));
            }
        });
    }

    @Override
    public void delete(DeleteSpaceRequest request, Reply<Boolean> reply) {
        var row = CommonRow.newBuilder().setDeleteSpace(request.toBuilder().setSeen(orOwn(request.getSeen())));
        if (request.getSeen() == 0 && refusesUndated(request.getName(), known -> request.getMade() == 0, reply)) {
            return;
        }
        change(
                row,
                request.getName(),
                request.getSeen(),
                reply,
                result -> spread(result, reply, () -> result.getOutcome() == Outcome.APPLIED));
    }

    @Override
    public WritePort.Export exportAll() {
        return writes.reads()
                .exportAll(reply -> list(reply.after(listed -> {
                    Map<Integer, Space> byNumber = new TreeMap<>();
                    accounts.all()
                            .forEach(account -> byNumber.put(
                                    account.number,
                                    account.describe().toBuilder().clearUse().build()));
                    return byNumber;
                })));
    }

    @Override
    public List<MapInfo> allMaps() {
        return accounts.all().stream()
                .flatMap(account -> admin.maps(account.number).known().stream()
                        .map(map -> map.toBuilder().setSpace(account.name()).build()))
                .toList();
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

    private Ports ports(int space, String name, WritePort ownWrites, QueryPort regions) {
        MapPort maps = admin.maps(space).named(name, ownWrites.made());
        return new Ports(
                ownWrites,
                new CentredQueries(new RoadQueries(regions, maps), queries),
                admin,
                fences(space),
                maps,
                this);
    }

    private FencePort fences(int space) {
        return new FenceGateway(writes.commonRows(), queries.fences(), space);
    }

    /** A caller who does not say what it saw has seen no more than was acknowledged when its call arrived. */
    private long orOwn(long seen) {
        return seen != 0 ? seen : writes.spaces().version();
    }

    /** The end of the millisecond in which the attempt was sent, if its stamp is of this cluster's clock. */
    private OptionalLong sentAt(Stamp stamp) {
        long now = StampClock.snapshotOf(writes.stampTime(), admin.cluster());
        return stamp.sentMs() > 0 && writes.stampTime() != 0
                ? StampClock.snapshotAt(stamp.sentMs(), admin.cluster(), now).stream()
                        .map(micros -> micros + 999)
                        .findAny()
                : OptionalLong.empty();
    }

    /**
     * Turns away a call without {@code seen} that would harm a space for whose forerunner it may be meant. Comes after
     * {@link #orOwn}, so that the ledger turns it away if this list is outdated.
     */
    private boolean refusesUndated(String name, Predicate<Space> harms, Reply<?> reply) {
        boolean refuses = accounts.named(name)
                .map(Account::describe)
                .filter(Space::getMadeAgain)
                .filter(harms)
                .isPresent();
        if (refuses) {
            reply.outdated("The name " + name + " may have been another space's, for which this call may be meant."
                    + " Read the list of spaces, and call again with its version as `seen`.");
        }
        return refuses;
    }

    private void change(CommonRow.Builder row, String name, long seen, Reply<?> reply, Consumer<FenceResult> then) {
        String overtaken =
                "Another call has put or deleted the space " + name + " meanwhile. Look at it, and call again.";
        writes.commonRows().offer(List.of(row.build()), (result, index) -> {
            switch (result.getOutcome()) {
                case APPLIED, DUPLICATE, INVALID -> then.accept(result);
                case SUPERSEDED -> {
                    if (seen == 0) {
                        reply.unavailable(overtaken);
                    } else {
                        reply.outdated(overtaken);
                    }
                }
                default -> reply.unavailable(result.getError());
            }
        });
    }

    /** Replies once all gateways go by the list that the row has left. */
    private <T> void spread(FenceResult result, Reply<T> reply, Supplier<T> value) {
        writes.spaces().list(result.getSnapshot(), reply.after(listed -> value.get()));
    }
}

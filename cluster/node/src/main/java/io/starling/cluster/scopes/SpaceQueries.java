package io.starling.cluster.scopes;

import io.starling.api.v1.Query;
import io.starling.api.v1.WatchList;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Unready;
import io.starling.cluster.queries.QueryActors;
import io.starling.cluster.spaces.Account;
import io.starling.model.SpacePrefix;
import java.util.List;
import java.util.Optional;

/** The way to the regions for one space other than {@code default}. */
final class SpaceQueries implements QueryPort {
    private final QueryActors gateway;
    private final Account account;
    private final SpaceGateway spaces;

    SpaceQueries(QueryActors gateway, Account account, SpaceGateway spaces) {
        this.gateway = gateway;
        this.account = account;
        this.spaces = spaces;
    }

    @Override
    public void query(Query query, Reply<Answers> reply) {
        spaces.objection(account)
                .ifPresentOrElse(
                        reply::unavailable, () -> gateway.query(SpacePrefix.query(account.number, query), reply));
    }

    @Override
    public void queryAll(List<Query> queries, Reply<List<Answers>> reply) {
        List<Query> own = queries.stream()
                .map(query -> SpacePrefix.query(account.number, query))
                .toList();
        spaces.objection(account).ifPresentOrElse(reply::unavailable, () -> gateway.queryAll(own, reply));
    }

    @Override
    public QueryPort.Stream open(QueryPort.Subscriber subscriber) {
        return gateway.open(account, subscriber);
    }

    @Override
    public void listWatches(int limit, Reply<WatchList> reply) {
        spaces.objection(account)
                .ifPresentOrElse(reply::unavailable, () -> gateway.polls().list(account.number, limit, reply));
    }

    @Override
    public void endWatch(String id, Reply<Boolean> reply) {
        spaces.objection(account)
                .ifPresentOrElse(reply::unavailable, () -> gateway.polls().end(account.number, id, reply));
    }

    @Override
    public Optional<Unready> unready() {
        return gateway.unready();
    }
}

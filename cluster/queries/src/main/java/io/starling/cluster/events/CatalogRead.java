package io.starling.cluster.events;

import io.starling.cluster.port.Reply;
import io.starling.cluster.wire.CatalogAsk;
import io.starling.cluster.wire.CatalogResult;
import io.starling.cluster.wire.FenceMessage;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** Reads one page of the catalog, which every ledger node has whole. */
final class CatalogRead<T> extends Lookup {
    private final CatalogAsk.Builder ask;
    private final Reply<T> reply;
    private final Function<CatalogResult, T> shown;
    private final Set<String> asked = new TreeSet<>();
    private long askedNanos;

    CatalogRead(FenceReads reads, CatalogAsk.Builder ask, Reply<T> reply, Function<CatalogResult, T> shown) {
        super(reads, ask.getSpace());
        this.ask = ask;
        this.reply = reply;
        this.shown = shown;
    }

    @Override
    int callers() {
        return reply.isAbandoned() ? 0 : 1;
    }

    @Override
    boolean continues() {
        return !ask.getAfter().isEmpty();
    }

    @Override
    void onAnswerAhead(String node, long nowNanos) {
        if (asked.contains(node)) {
            askedNanos = nowNanos;
            heardNanos = nowNanos;
        }
    }

    @Override
    void proceed(long nowNanos) {
        if (asked.isEmpty() || nowNanos - askedNanos > HEDGE_NANOS << asked.size()) {
            if (asked.isEmpty()) {
                ask.setToken(nextToken()).setFloor(reads.barrier.floor());
            }
            askedNanos = nowNanos;
            reads.shardMap.reader(0, reads.catalogAttempt + asked.size(), asked).ifPresent(node -> {
                asked.add(node);
                ask(node, FenceMessage.newBuilder().setCatalogAsk(ask));
            });
        }
    }

    @Override
    void onAnswer(String node, FenceMessage answer, long nowNanos) {
        over = true;
        reads.catalogAttempt = Math.max(0, reads.shardMap.copies(0).indexOf(node));
        reply.done(shown.apply(answer.getCatalogResult()));
    }

    @Override
    void fail(String reason) {
        over = true;
        reply.unavailable(reason);
    }
}

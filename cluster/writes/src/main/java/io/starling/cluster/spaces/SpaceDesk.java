package io.starling.cluster.spaces;

import com.google.common.base.Suppliers;
import io.starling.api.v1.SpaceList;
import io.starling.cluster.copies.ShardMap;
import io.starling.cluster.cuts.ReadBarrier;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.SpacePort;
import io.starling.cluster.wire.Cut;
import io.starling.cluster.wire.SpaceMessage;
import io.starling.cluster.wire.View;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/** Drives a gateway's side of the spaces, within the actor of its writes, and answers those who wait for the list. */
public final class SpaceDesk {
    public final Accounts accounts = new Accounts();
    public final FillingTurns turns;

    private final Env env;
    private final SpaceMail mail;
    private final Census census;
    private final SharedUse use;
    private final ReadBarrier barrier;
    private final Timer deadline;
    private final ArrayDeque<Reader> readers = new ArrayDeque<>();

    private static final class Reader {
        final long version;
        final long arrivedNanos;
        final Reply<SpaceList> reply;

        /** 0 until the barrier has been passed. */
        long floor;

        Reader(long version, long arrivedNanos, Reply<SpaceList> reply) {
            this.version = version;
            this.arrivedNanos = arrivedNanos;
            this.reply = reply;
        }
    }

    public SpaceDesk(Env env, ShardMap shardMap) {
        this.env = env;
        census = new Census(env, shardMap, accounts);
        mail = new SpaceMail(env);
        turns = new FillingTurns(env, mail);
        use = new SharedUse(env, accounts, mail);
        barrier = new ReadBarrier(env);
        deadline = new Timer(env, this::answer);
    }

    /**
     * Gives the spaces with the ids of all writes that were acknowledged before the call. Any thread may call it.
     *
     * @param version the reply also waits until no gateway goes by an older list than this
     */
    public void list(long version, Reply<SpaceList> reply) {
        env.execute(() -> {
            readers.add(new Reader(version, env.nanos(), reply));
            answer();
        });
    }

    /** What a caller has seen who has read this gateway's list. Any thread may ask. */
    public long version() {
        return Math.max(1, accounts.version());
    }

    public void onView(View view) {
        use.onView(view);
        turns.onView(view);
    }

    /** Asks for the list, though this node may get no cuts. */
    public void wantList() {
        census.hurry();
    }

    public void onCut(String leader, Cut cut) {
        mail.onLeader(leader);
        barrier.onCut(cut);
        answer();
        census.onCut(cut, !readers.isEmpty() && readers.stream().anyMatch(reader -> reader.floor > census.reached()));
        use.onCut(cut);
    }

    public void onMessage(Address from, SpaceMessage message) {
        long version = accounts.version();
        if (message.hasUse()) {
            use.onMessage(from.node(), message);
        } else if (message.hasTurn()) {
            turns.onTurn(message.getTurn());
        } else {
            census.onNews(from, message.getNews());
        }
        if (accounts.version() != version) {
            use.tellNow();
        }
        answer();
    }

    private void answer() {
        if (readers.isEmpty()) {
            return;
        }
        Supplier<SpaceList> shared = Suppliers.memoize(() -> SpaceList.newBuilder()
                .addAllSpaces(accounts.all().stream().map(Account::describe).toList())
                .setVersion(version())
                .build())::get;
        readers.removeIf(reader -> answer(reader, shared));
        if (readers.isEmpty()) {
            deadline.cancel();
        } else {
            barrier.want();
            deadline.setAt(readers.getFirst().arrivedNanos + SpacePort.TRUST_NANOS);
        }
    }

    private boolean answer(Reader reader, Supplier<SpaceList> list) {
        reader.floor = reader.floor == 0 && barrier.hasPassed(reader.arrivedNanos) ? barrier.floor() : reader.floor;
        boolean overdue = env.nanos() - reader.arrivedNanos >= SpacePort.TRUST_NANOS;
        if (reader.floor != 0 && census.reached() >= reader.floor && (overdue || use.allHave(reader.version))) {
            reader.reply.done(list.get());
            return true;
        } else if (overdue) {
            reader.reply.unavailable("The ledger has not answered in time. Try again.");
        }
        return overdue;
    }
}

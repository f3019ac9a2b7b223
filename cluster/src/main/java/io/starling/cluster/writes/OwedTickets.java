package io.starling.cluster.writes;

import io.starling.cluster.debts.Debts;
import io.starling.cluster.debts.Debts.Owed;
import io.starling.cluster.env.Env;
import io.starling.cluster.port.Tickets;
import io.starling.cluster.port.Writes;
import io.starling.cluster.spaces.Accounts;
import java.util.List;
import java.util.OptionalLong;

/** Turns overdue tickets into debts. */
record OwedTickets(Env env, Accounts accounts, Debts debts, MissingWrites missing) implements Tickets {
    @Override
    public Ticket open(String space, long triedNanos) {
        var ticket = new Open(space, triedNanos);
        env.execute(() -> env.schedule(Math.max(0, triedNanos + Debts.GRACE_NANOS - env.nanos()), ticket::review));
        return ticket;
    }

    private final class Open implements Ticket {
        private final String space;
        private final long triedNanos;
        private OptionalLong failedNanos = OptionalLong.empty();
        private boolean closed;

        Open(String space, long triedNanos) {
            this.space = space;
            this.triedNanos = triedNanos;
        }

        @Override
        public synchronized void close() {
            closed = true;
        }

        @Override
        public synchronized void fail() {
            failedNanos = OptionalLong.of(failedNanos.orElse(env.nanos()));
        }

        @Override
        public synchronized void fail(Writes writes) {
            if (!closed && failedNanos.isEmpty()) {
                fail();
                accounts.named(space).ifPresent(account -> {
                    missing.onRefused(writes.inSpace(account.number), triedNanos, env.nanos());
                    close();
                });
            }
        }

        synchronized void review() {
            long now = env.nanos();
            if (!closed && now - failedNanos.orElse(now) < Debts.GIVEN_UP_NANOS) {
                debts.add(List.of(Owed.UNNAMED), now, now + Debts.GRACE_NANOS);
                env.schedule(Debts.GRACE_NANOS / 2, this::review);
            }
        }
    }
}

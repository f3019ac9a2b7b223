package io.starling.cluster.port;

/**
 * Accounts for the live writes that have not got to {@link WritePort#write}, which accounts for those that have. It works on
 * every node with a public port, even one that is starting or stands by. Any thread may call it, and never waits.
 */
public interface Tickets {
    /** In place of a name, for bytes that may be writes to any space. */
    String EVERY_SPACE = "*";

    /** For ports without a cluster behind them. */
    Tickets NONE = (space, triedNanos) -> new Ticket() {
        @Override
        public void close() {}

        @Override
        public void fail() {}

        @Override
        public void fail(Writes writes) {}
    };

    /**
     * While the ticket lasts, no result of the space is proved fresh beyond that time.
     *
     * @param space a valid name, which the node need not know, or {@link #EVERY_SPACE}
     * @param triedNanos by {@link WritePort#nanos}, the earliest at which one of the writes may have been tried
     */
    Ticket open(String space, long triedNanos);

    /** Lets a node that is too slow take itself out. Without a door, results wait for it. */
    default void attach(Door door) {}

    /** The node is closing its port, so its beats no longer show that callers could write. */
    default void onClosing() {}

    /**
     * For a node that takes no more writes, and is about to exit. It waits until the ledger has the writes of all tickets, but
     * only for so long, and then until the leader has heard of the rest. It does not wait for a cluster that has no leader.
     */
    default void handOver(long patienceNanos, Runnable then) {
        then.run();
    }

    /** One that is neither closed nor failed lasts for ever. */
    interface Ticket {
        /** Its writes have applied, are invalid, or are already accounted for elsewhere. It also withdraws a failure. */
        void close();

        /** Its writes have failed unread. It lapses in 10 s. Nothing happens if it has been closed or has failed. */
        void fail();

        /** The same, but these are all its writes, so it also ends once the ledger has them. They need not be valid. */
        void fail(Writes writes);
    }
}

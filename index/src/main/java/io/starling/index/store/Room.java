package io.starling.index.store;

/** The memory that queries may take. Regions share it, so any thread may use it. */
public interface Room {
    Room UNLIMITED = new Room() {
        @Override
        public long limitBytes() {
            return 1L << 50;
        }

        @Override
        public long spareBytes(boolean large) {
            return limitBytes();
        }

        @Override
        public void charge(long bytes) {}
    };

    long limitBytes();

    /** How much a query that has been let in may still grow. A large one gets less, so that it keeps no others out. */
    long spareBytes(boolean large);

    /** Counts bytes whether or not they fit, or gives them back if negative. */
    void charge(long bytes);
}

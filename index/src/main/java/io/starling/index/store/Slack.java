package io.starling.index.store;

/** Says when a buffer that a burst has grown may go. It waits, since bursts tend to come again. */
public final class Slack {
    private static final int LEAST_LENGTH = 1 << 15;
    private static final int USES = 1_000;

    private int uses;

    /** Notes one use. Returns true once it has been far too long for many in a row. */
    public boolean isLasting(int used, int length) {
        uses = length > LEAST_LENGTH && 4L * used < length ? uses + 1 : 0;
        return uses > USES;
    }
}

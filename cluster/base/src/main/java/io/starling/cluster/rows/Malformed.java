package io.starling.cluster.rows;

/** Bytes from another node or from the disk are not what this version writes. */
public final class Malformed extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Malformed(String cause) {
        super(cause);
    }

    public Malformed(String what, Exception cause) {
        super(what + ": " + cause.getMessage(), cause);
    }

    public static void unless(boolean holds, String cause) {
        if (!holds) {
            throw new Malformed(cause);
        }
    }
}

package io.starling.cluster.placement;

/**
 * The sum over time of how far something is past its bound, which tells a lasting excess from noise. A large excess
 * is proven at once, a small one in seconds, and one that comes and goes never.
 */
final class Evidence {
    /** An excess of one tolerance for this many seconds, or of four for a quarter as long. */
    private static final double PROOF = 4;

    private double sum;
    private boolean suspected;

    /** Takes the excess in tolerances, which is negative within the bound. */
    void add(double excess, double seconds) {
        sum = Math.max(0, Math.min(2 * PROOF, sum + excess * seconds));
        suspected = sum > (suspected ? 0 : PROOF / 2);
    }

    /** It turns true half way to the proof, and false only when nothing is left. */
    boolean suspected() {
        return suspected;
    }

    /** Its cause is gone. */
    void clear() {
        sum = 0;
    }

    boolean proven() {
        return sum >= PROOF;
    }
}

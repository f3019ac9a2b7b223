package io.starling.cluster.env;

public final class X {
    static final int N = Integer.getInteger("x.modes", 1);
    static final int BASE = Integer.getInteger("x.base", 0);

    public static int mode() {
        return BASE + (int) (System.currentTimeMillis() / 5000 % N);
    }

    public static int cuts() {
        return new int[] {1, 1, 2, 2, 3}[mode()];
    }

    public static int div(int stage) {
        return new int[][] {{1, 1, 1}, {2, 2, 2}, {1, 1, 1}, {2, 2, 2}, {2, 4, 4}}[mode()][stage];
    }
}

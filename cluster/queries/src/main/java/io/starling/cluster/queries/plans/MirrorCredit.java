package io.starling.cluster.queries.plans;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * The balances of keys that have no mirror, in parts, by the keys' hashes. Keys that meet in a slot wear each other's
 * balance down, so those with the most traffic keep theirs among any number of others.
 */
final class MirrorCredit {
    private static final int SLOTS = 1 << 12;

    private int[] hashes = {};
    private float[] balances = {};

    /** Returns the key's new balance. */
    double add(int hash, double parts) {
        if (hashes.length == 0) {
            hashes = new int[SLOTS];
            balances = new float[SLOTS];
        }
        int slot = HashCommon.mix(hash) & (SLOTS - 1);
        if (hashes[slot] != hash) {
            double left = Math.abs(balances[slot]) - Math.abs(parts);
            if (left >= 0) {
                balances[slot] = (float) Math.copySign(left, balances[slot]);
                return 0;
            }
            hashes[slot] = hash;
            balances[slot] = 0;
        }
        balances[slot] += (float) parts;
        return balances[slot];
    }

    void fade(double factor) {
        for (int slot = 0; slot < balances.length; slot++) {
            float faded = balances[slot] * (float) factor;
            balances[slot] = Math.abs(faded) < 1 ? 0 : faded;
        }
    }
}

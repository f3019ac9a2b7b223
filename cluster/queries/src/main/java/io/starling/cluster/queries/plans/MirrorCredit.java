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

    /** What has been taken from each balance for mirrors that have closed. It fades with that. */
    private float[] fines = {};

    /** Returns the key's new balance. */
    double add(int hash, double parts) {
        if (hashes.length == 0) {
            hashes = new int[SLOTS];
            balances = new float[SLOTS];
            fines = new float[SLOTS];
        }
        int slot = slotOf(hash);
        if (hashes[slot] != hash) {
            double left = Math.abs(balances[slot]) - Math.abs(parts);
            if (left >= 0) {
                balances[slot] = (float) Math.copySign(left, balances[slot]);
                return 0;
            }
            hashes[slot] = hash;
            balances[slot] = 0;
            fines[slot] = 0;
        }
        balances[slot] += (float) parts;
        return balances[slot];
    }

    /** The key must earn this much more before it has another mirror. */
    void fine(int hash, double parts) {
        add(hash, -parts);
        fines[slotOf(hash)] += hashes[slotOf(hash)] == hash ? (float) parts : 0;
    }

    /** Returns all that a key with a positive balance has lately earned, with what went on its fines, and forgets it. */
    double takeEarnings(int hash) {
        int slot = slotOf(hash);
        double earned = balances[slot] + fines[slot];
        balances[slot] = 0;
        fines[slot] = 0;
        return earned;
    }

    void fade(double factor) {
        for (int slot = 0; slot < balances.length; slot++) {
            balances[slot] = faded(balances[slot], factor);
            fines[slot] = faded(fines[slot], factor);
        }
    }

    private static float faded(float parts, double factor) {
        return Math.abs(parts * factor) < 1 ? 0 : (float) (parts * factor);
    }

    private static int slotOf(int hash) {
        return HashCommon.mix(hash) & (SLOTS - 1);
    }
}

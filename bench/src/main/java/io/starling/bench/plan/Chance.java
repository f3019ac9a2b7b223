package io.starling.bench.plan;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.SplittableRandom;

/** Draws numbers for traits. Each end of a range comes up once in ten, since faults gather there. */
final class Chance {
    private static final MathContext THREE_DIGITS = new MathContext(3);

    private final SplittableRandom random;

    Chance(long seed) {
        random = new SplittableRandom(seed).split();
    }

    boolean of(double probability) {
        return random.nextDouble() < probability;
    }

    <T> T among(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Each is as likely as the next, the ends too. */
    int whole(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    double between(double least, double most) {
        return rounded(least + (most - least) * part());
    }

    /** Each power of ten is as likely as the next. */
    double magnitude(double least, double most) {
        return rounded(least * StrictMath.pow(most / least, part()));
    }

    /** Cuts 1 into so many unequal shares. */
    double[] shares(int count) {
        double[] shares = new double[count];
        double total = 0;
        for (int i = 0; i < count; i++) {
            shares[i] = magnitude(1, 10);
            total += shares[i];
        }
        for (int i = 0; i < count; i++) {
            shares[i] /= total;
        }
        return shares;
    }

    private double part() {
        return Math.max(0, Math.min(1, random.nextDouble(-0.125, 1.125)));
    }

    private static double rounded(double value) {
        return new BigDecimal(value, THREE_DIGITS).doubleValue();
    }
}

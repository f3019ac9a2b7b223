package io.starling.model;

import com.google.errorprone.annotations.FormatMethod;

/** Checks that stay on in production. A failed one stops the node, which costs time but never a right answer. */
public final class Invariant {
    private Invariant() {}

    @FormatMethod
    public static void check(boolean holds, String format, Object... values) {
        if (!holds) {
            throw new IllegalStateException(String.format(format, values));
        }
    }
}

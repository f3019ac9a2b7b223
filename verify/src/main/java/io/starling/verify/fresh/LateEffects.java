package io.starling.verify.fresh;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * From level 7, a fresh result is the same as it would be with any of the late writes applied. Each object can be judged by itself,
 * but its writes cannot: one may bring it near, and another release it.
 */
public final class LateEffects {
    private LateEffects() {}

    /** What an object can become by applying any of its late writes, in their order. That includes what it is. */
    public static <S, W> Set<S> of(S state, List<W> late, BiFunction<S, W, S> apply) {
        Set<S> states = new LinkedHashSet<>(List.of(state));
        for (W write : late) {
            List.copyOf(states).forEach(before -> states.add(apply.apply(before, write)));
        }
        return states;
    }
}

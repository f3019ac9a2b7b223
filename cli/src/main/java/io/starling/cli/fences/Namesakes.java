package io.starling.cli.fences;

import com.google.common.base.CharMatcher;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import io.starling.model.BadInput;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a file's features from replacing stored fences that only share their names. Names are unique within one file,
 * and a number is often just a row's, so it does not show that two shapes are versions of one zone.
 */
public final class Namesakes {
    private final Map<String, Fence> loaded = new HashMap<>();

    public Namesakes(List<FenceOp> puts) {
        puts.forEach(op -> loaded.put(op.getPut().getName(), op.getPut()));
    }

    /** Throws if the file would replace this fence with what may be another zone. */
    public void check(Fence stored) {
        Fence next = loaded.get(stored.getName());
        if (next == null) {
            return;
        }
        if (!next.getChannel().equals(stored.getChannel())) {
            throw refusal(stored, "which is in the channel " + BadInput.quote(stored.getChannel()));
        }
        boolean sameShape =
                next.getCircle().equals(stored.getCircle()) && next.getWithin().equals(stored.getWithin());
        if (!sameShape && CharMatcher.inRange('0', '9').matchesAllOf(stored.getName())) {
            throw refusal(stored, "which has another shape, and may only share a row number");
        }
    }

    private static BadInput refusal(Fence stored, String why) {
        return BadInput.of(
                "nothing was loaded, since a feature would replace the fence %s, %s. Name the features by another"
                        + " property with --name-property, or give --replace",
                BadInput.quote(stored.getName()), why);
    }
}

package io.starling.cli.fences;

import com.google.common.collect.Lists;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.Outcome;
import io.starling.client.Fences;
import io.starling.model.BadInput;
import io.starling.model.FenceRules;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends many changes of fences, and counts their outcomes. */
public final class FenceLoad {
    private static final int MOST_NAMED = 20;

    private final Fences fences;
    private final @Nullable BiConsumer<FenceOp, FenceResult> onLeftOut;
    private final Map<Outcome, Long> counts = new EnumMap<>(Outcome.class);
    private final List<String> failures = new ArrayList<>();

    public FenceLoad(Fences fences) {
        this(fences, null);
    }

    /** @param onLeftOut takes one that is invalid or in conflict, which then stops nothing */
    public FenceLoad(Fences fences, @Nullable BiConsumer<FenceOp, FenceResult> onLeftOut) {
        this.onLeftOut = onLeftOut;
        this.fences = fences;
    }

    static boolean isDone(FenceResult result) {
        return result.getOutcome() == Outcome.APPLIED || result.getOutcome() == Outcome.DUPLICATE;
    }

    /** Throws at the first that gets no final outcome. */
    public void send(List<FenceOp> ops, Consumer<String> progress) {
        for (List<FenceOp> some : Lists.partition(ops, FenceRules.OPS)) {
            List<FenceResult> results = fences.change(some).join();
            for (int i = 0; i < some.size(); i++) {
                count(some.get(i), results.get(i));
            }
            progress.accept("Fences: " + outcomes());
        }
    }

    private void count(FenceOp op, FenceResult result) {
        String name = FenceRules.name(op);
        counts.merge(result.getOutcome(), 1L, Long::sum);
        if (result.getOutcome() == Outcome.SUPERSEDED) {
            if (failures.size() < MOST_NAMED) {
                failures.add(BadInput.quote(name) + " is unchanged: it needs a version above " + result.getVersion());
            }
        } else if ((result.getOutcome() == Outcome.INVALID || result.getOutcome() == Outcome.CONFLICT)
                && onLeftOut != null) {
            onLeftOut.accept(op, result);
        } else if (!isDone(result)) {
            throw new IllegalStateException("stopped at the fence " + BadInput.quote(name) + ", after " + outcomes()
                    + ". It is safe to run this again. " + result.getError());
        }
    }

    public boolean isEmpty() {
        return counts.isEmpty();
    }

    public String outcomes() {
        return counts.entrySet().stream()
                .map(each -> each.getValue() + " " + each.getKey().name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(", "));
    }

    /** The first few that a stored version has kept out, in words. */
    public List<String> superseded() {
        return failures;
    }
}

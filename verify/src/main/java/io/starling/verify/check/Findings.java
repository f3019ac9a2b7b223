package io.starling.verify.check;

import io.starling.verify.history.Event;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Counts what was checked and what was wrong, and keeps the first few violations of each kind in words. */
final class Findings {
    private static final int DETAILS_PER_KIND = 5;

    final Map<Violation, Long> violations = new EnumMap<>(Violation.class);
    final List<String> details = new ArrayList<>();
    final Map<String, Long> checked = new TreeMap<>();

    void add(Violation kind, Event event, Supplier<String> detail) {
        if (violations.merge(kind, 1L, Long::sum) <= DETAILS_PER_KIND) {
            details.add(kind + " in " + describe(event) + ": " + detail.get());
        }
    }

    void count(String what) {
        checked.merge(what, 1L, Long::sum);
    }

    static String describe(Event event) {
        return String.format(
                Locale.ROOT,
                "%s of %s at %.3f-%.3f s",
                event.kind(),
                event.source(),
                event.sent() / 1e6,
                event.got() / 1e6);
    }
}

package io.starling.cluster.queries.plans;

import io.starling.cluster.env.Meters;
import java.util.Locale;
import java.util.function.DoubleConsumer;

/** Why a plan is placed again. Each has a counter. */
enum Upset {
    WIDENED("a nearest query's result could not be certified"),
    NARROWED("a nearest query reached needlessly far"),
    RESCUED("a twin outran their host"),
    MOVED("a region retired, shares changed, or a host was well again"),
    LOST("a region or a session ended, or a region had forgotten what their subscriber held"),
    MIRRORED("they came to a mirror or left one"),
    RESTED("a host or the gateway was short of time or memory");

    private final String when;

    Upset(String when) {
        this.when = when;
    }

    DoubleConsumer counter(Meters meters) {
        return meters.counter(
                "replans_" + name().toLowerCase(Locale.ROOT) + "_total", "Plans placed again because " + when + ".");
    }
}

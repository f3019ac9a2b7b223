package io.starling.cluster.queries.streams;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.starling.api.v1.ListedWatch;
import io.starling.api.v1.StaleCause;
import io.starling.api.v1.WatchList;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Sidework;
import io.starling.cluster.queries.plans.Definitions;
import io.starling.cluster.queries.plans.Plans;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One actor's standing queries, as an admin lists and ends them. */
public final class Roll {
    private static final String ENDED = "An admin has ended this watch.";

    /** The stream's token, and the query's number and serial. */
    private static final Pattern ID = Pattern.compile("[0-9a-f]{12}-(\\d{1,9})-\\d+");

    private final Env env;
    private final Iterable<WatchStream> streams;
    private final Plans plans;
    private final Watches watches;

    /** By space, the calls that have not begun. */
    private final Map<Integer, RollCall> waiting = new HashMap<>();

    Roll(Env env, Iterable<WatchStream> streams, Plans plans, Watches watches) {
        this.env = env;
        this.streams = streams;
        this.plans = plans;
        this.watches = watches;
    }

    /** However many ask, a space has one list under way, and one waiting. */
    public void list(int space, int limit, Sidework sidework, Consumer<WatchList> caller) {
        waiting.computeIfAbsent(space, unused -> {
                    var call = new RollCall(this, space);
                    sidework.add(space, call);
                    return call;
                })
                .add(limit, caller);
    }

    /** The space's waiting call takes no more callers. Returns the streams that it should look at. */
    List<WatchStream> begin(int space) {
        waiting.remove(space);
        return Lists.newArrayList(Iterables.filter(streams, stream -> stream.outlet.space == space));
    }

    double coresOf(StandingQuery query) {
        return plans.costs.of(query);
    }

    /** Returns whether it had that query. */
    public boolean end(int space, String id) {
        Matcher parts = ID.matcher(id);
        if (!parts.matches()) {
            return false;
        }
        for (WatchStream stream : streams) {
            StandingQuery query = stream.running(Integer.parseInt(parts.group(1)));
            if (query != null && stream.outlet.space == space && idOf(query).equals(id)) {
                watches.end(query, ENDED);
                return true;
            }
        }
        return false;
    }

    ListedWatch.Builder describe(StandingQuery query) {
        WatchStream stream = query.stream;
        ListedWatch.Builder listed = ListedWatch.newBuilder()
                .setId(idOf(query))
                .setName(query.name)
                .setCaller(stream.outlet.subscriber.client())
                .setGateway(env.self().node());
        Definitions.describe(query, stream.asAsked(query.number), listed);
        Optional<StaleCause> cause = stream.whyStale(query.number, env.nanos());
        cause.ifPresent(listed::setStaleBecause);
        return listed.setState(cause.isPresent() ? "stale" : query.isAnswered() ? "fresh" : "starting");
    }

    private String idOf(StandingQuery query) {
        long token = Hashing.farmHashFingerprint64()
                .hashUnencodedChars(env.self() + " " + env.incarnation() + " " + query.stream.serial)
                .asLong();
        return HexFormat.of().toHexDigits(token, 12) + "-" + query.number + "-"
                + Integer.toUnsignedString(query.serial);
    }
}

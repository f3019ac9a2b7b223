package io.starling.cluster.queries.streams;

import com.google.common.hash.Hashing;
import io.starling.api.v1.ListedWatch;
import io.starling.api.v1.StaleCause;
import io.starling.api.v1.WatchList;
import io.starling.cluster.env.Env;
import io.starling.cluster.queries.plans.Definitions;
import io.starling.cluster.queries.plans.Plans;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One actor's standing queries, as an admin lists and ends them. */
public final class Roll {
    private static final String ENDED = "An admin has ended this watch.";

    /** The stream's token, and the query's number and serial. */
    private static final Pattern ID = Pattern.compile("[0-9a-f]{12}-(\\d{1,9})-\\d+");

    private record Candidate(StandingQuery query, double cores) {}

    private final Env env;
    private final Iterable<WatchStream> streams;
    private final Plans plans;
    private final Watches watches;

    Roll(Env env, Iterable<WatchStream> streams, Plans plans, Watches watches) {
        this.env = env;
        this.streams = streams;
        this.plans = plans;
        this.watches = watches;
    }

    public WatchList list(int space, int limit) {
        var dearest = new PriorityQueue<>(Comparator.comparingDouble(Candidate::cores));
        long total = 0;
        for (WatchStream stream : streams) {
            for (int number = 0; stream.outlet.space == space && number < stream.numbers(); number++) {
                StandingQuery query = stream.running(number);
                if (query == null) {
                    continue;
                }
                total++;
                double cores = plans.costs.of(query);
                if (dearest.size() == limit && cores > dearest.element().cores) {
                    dearest.remove();
                }
                if (dearest.size() < limit) {
                    dearest.add(new Candidate(query, cores));
                }
            }
        }
        WatchList.Builder list = WatchList.newBuilder().setTotal(total);
        dearest.forEach(each -> list.addWatches(describe(each.query).setCores(each.cores)));
        return list.build();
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

    private ListedWatch.Builder describe(StandingQuery query) {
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

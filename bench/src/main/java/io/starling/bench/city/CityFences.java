package io.starling.bench.city;

import com.google.common.primitives.Ints;
import io.starling.api.v1.Fence;
import io.starling.api.v1.Query;
import io.starling.bench.plan.Askers;
import java.util.ArrayList;
import java.util.List;

/** The fences of one run. They share a channel that no other run has. */
public final class CityFences {
    private static final String PREFIX = "bench-";

    public final String channel;

    /** Each has a higher version than any put or delete of an earlier run, and so has the version after it. */
    public final List<Fence> all = new ArrayList<>();

    public CityFences(City city) {
        channel = PREFIX + city.plan().epoch();
        for (Askers kind : city.traits().fences) {
            for (int i = 0; i < kind.count(); i++) {
                long character = city.questions().characterOf(Long.MIN_VALUE + all.size());
                Query area = city.questions().ask(kind, character, 0).query();
                var fence = Fence.newBuilder()
                        .setName(PREFIX + all.size())
                        .setVersion(2 * city.plan().epoch())
                        .setChannel(channel);
                if (area.hasFilter()) {
                    fence.setFilter(area.getFilter());
                }
                all.add((area.hasCircle() ? fence.setCircle(area.getCircle()) : fence.setWithin(area.getWithin()))
                        .build());
            }
        }
    }

    /** Returns the index of the fence with this name, or a negative number if there is none. */
    public int numberOf(String name) {
        Integer number = name.startsWith(PREFIX) ? Ints.tryParse(name.substring(PREFIX.length())) : null;
        return number != null && number < all.size() ? number : -1;
    }
}

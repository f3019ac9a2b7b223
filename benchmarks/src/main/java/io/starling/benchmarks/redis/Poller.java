package io.starling.benchmarks.redis;

import io.starling.bench.city.Seats;
import io.starling.bench.plan.Askers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Protocol.Command;

/** Polls a share of the standing queries and asks a share of the one-shot ones, pipelined, at one copy. */
final class Poller implements AutoCloseable {
    /** Smaller guesses cost retries, and larger ones cost sorting in the hotspots. */
    private static final double FIRST_RADIUS_METERS = 60;

    private static final int MOST_IN_FLIGHT = 5000;

    private final Seats seats;
    private final Strips strips;
    private final List<Connection> partitions;
    private final int index;
    private final int count;
    private final Search[] searches;
    private final int[] steps;
    private long polls;
    private long oneShots;

    Poller(Seats seats, Strips strips, List<Connection> partitions, int index, int count) {
        this.seats = seats;
        this.strips = strips;
        this.partitions = partitions;
        this.index = index;
        this.count = count;
        searches = new Search[(seats.count() - index + count - 1) / count];
        steps = new int[searches.length];
    }

    /**
     * Runs what is due by now, or as much as fits in the pipeline, and returns how many polls that was.
     *
     * @param elapsed the seconds since this poller began
     * @param time the city's time
     */
    int pollUntil(double elapsed, double time, double periodSeconds) {
        List<Search> due = new ArrayList<>();
        int most = Math.min(MOST_IN_FLIGHT, searches.length);
        for (; due.size() < most && polls < elapsed / periodSeconds * searches.length; polls++) {
            // The stride is prime, and mixes the areas among the riders.
            due.add(searchOf((int) (polls % searches.length * 1_000_000_007 % searches.length), time));
        }
        int standing = due.size();
        for (; oneShots < elapsed * seats.oneShotsPerSecond() / count; oneShots++) {
            due.add(new Search(seats.oneShot(oneShots * count + index, time).query(), 2 * FIRST_RADIUS_METERS));
        }
        run(due);
        return standing;
    }

    /** Polls every n-th query once, and returns them. */
    List<Search> pollSample(int size, double time) {
        List<Search> sample = new ArrayList<>();
        for (int place = 0; place < searches.length; place += 1 + searches.length / size) {
            sample.add(searchOf(place, time));
        }
        run(sample);
        return sample;
    }

    /** Riders move and are replaced at the bench's rates, and keep the radius that they have learnt while they move. */
    private Search searchOf(int place, double time) {
        int seat = place * count + index;
        int step = seats.kindOf(seat).shape() instanceof Askers.Nearest
                ? (int) (time / Askers.RIDER_STEP_SECONDS + place * 0.618 % Askers.STEPS_PER_ASKER)
                : 0;
        if (searches[place] == null || step != steps[place]) {
            boolean isNew = searches[place] == null || step % Askers.STEPS_PER_ASKER == 0;
            searches[place] = new Search(
                    seats.standing(seat, step / Askers.STEPS_PER_ASKER, time).query(),
                    isNew ? FIRST_RADIUS_METERS : searches[place].radiusMeters());
            steps[place] = step;
        }
        return searches[place];
    }

    private void run(List<Search> due) {
        List<Search> open = new ArrayList<>(due);
        while (!open.isEmpty()) {
            List<List<Search>> askers = Stream.<List<Search>>generate(ArrayList::new)
                    .limit(partitions.size())
                    .toList();
            for (Search search : open) {
                for (String[] arguments : search.begin()) {
                    for (int strip = strips.of(search.west()); strip <= strips.of(search.east()); strip++) {
                        partitions.get(strip).sendCommand(Command.GEOSEARCH, arguments);
                        askers.get(strip).add(search);
                    }
                }
            }
            partitions.forEach(partition -> RedisServers.replies(partition, 0));
            for (int strip = 0; strip < partitions.size(); strip++) {
                List<Object> replies = RedisServers.replies(
                        partitions.get(strip), askers.get(strip).size());
                for (int i = 0; i < replies.size(); i++) {
                    askers.get(strip).get(i).onReply((List<?>) replies.get(i));
                }
            }
            open.removeIf(Search::finish);
        }
    }

    @Override
    public void close() {
        partitions.forEach(Connection::close);
    }
}

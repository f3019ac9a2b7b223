package io.starling.cluster.simulation;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.api.v1.Write;
import io.starling.client.ClientOptions;
import io.starling.client.Queries;
import io.starling.client.StandingQuery;
import io.starling.client.StarlingClient;
import io.starling.client.Writes;
import io.starling.cluster.sim.World;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Sphere;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whole nodes with small heaps, under a mix of tags, k, filters, areas, ids and crowds at their documented limits. The
 * heaps are the figures of the nodes' accounts. {@code -Dseed=N} and {@code -Dseeds=N} run other seeds.
 */
class MixedLimitsTest {
    private static final long HEAP_BYTES = 48 << 20;
    private static final int CARS = 1_500;
    private static final int TAGS = 64;
    private static final int FILTER_TAGS = 256;
    private static final int KINDS = 6;
    private static final int WATCHES_EACH = 6;
    private static final int LON_E7 = 134_000_000;
    private static final int LAT_E7 = 525_000_000;
    private static final int CITY_E7 = 200_000;

    private record Car(String id, int lonE7, int latE7, Set<String> tags) {}

    private final Map<String, Car> fleet = new TreeMap<>();
    private World world;
    private SplittableRandom random;
    private StarlingClient writer;
    private long seq;
    private long written;

    static LongStream seeds() {
        long first = Long.getLong("seed", 1);
        return LongStream.range(first, first + Long.getLong("seeds", 2));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void noNodeEndsAnswersStayExactAndABystanderIsServedAfterwards(long seed) {
        Cluster cluster = start(seed);
        Query nearby = Queries.nearest(13.4, 52.5, 3).build();
        StandingQuery bystander =
                cluster.connect(ClientOptions::servers).watch("rider", nearby, (query, changes) -> {});
        Map<String, Query> asked = new TreeMap<>();
        List<StandingQuery> watches = new ArrayList<>();
        int checked = 0;
        int stale = 0;
        for (int round = 0; round < KINDS; round++) {
            // Two heavy callers at a time. One whose results outgrow its gateway's room loses its whole stream.
            StarlingClient heavy = cluster.connect(ClientOptions::servers);
            while (watches.size() > WATCHES_EACH) {
                watches.remove(0).close();
            }
            for (int i = 0; i < WATCHES_EACH; i++) {
                String name = "q" + asked.size();
                asked.put(name, heavyQuery(random.nextInt(KINDS - 1)));
                watches.add(heavy.watch(name, asked.get(name), random.nextBoolean(), (query, changes) -> {}));
            }
            report(CARS / 2, random.nextBoolean() ? 50 : CITY_E7, random.nextBoolean());

            Query query = heavyQuery(round);
            CompletableFuture<Answer> answer = heavy.query(query);
            assertThat(world.runUntil(answer::isDone, millis(60_000))).isTrue();
            if (!answer.isCompletedExceptionally()) {
                check(query, answer.join().getMembersList());
            }
            world.runUntil(() -> watches.stream().allMatch(watch -> watch.exactThrough() >= written), millis(1_000));
            for (StandingQuery watch : watches) {
                if (watch.exactThrough() >= written) {
                    check(asked.get(watch.name()), watch.result().members());
                    checked++;
                } else {
                    stale++;
                }
            }
        }
        watches.forEach(StandingQuery::close);
        report(CARS / 2, CITY_E7, false);

        assertThat(world.runUntil(() -> !bystander.isStale() && bystander.exactThrough() >= written, millis(15_000)))
                .isTrue();
        check(nearby, bystander.result().members());
        assertThat(checked).as("results that were checked").isGreaterThan(KINDS);
        assertThat(stale).as("results that had to give way").isPositive();
    }

    /** A node that fails ends the world's run with its failure. */
    private Cluster start(long seed) {
        world = new World(seed);
        random = new SplittableRandom(seed);
        IntStream.range(0, 3).forEach(node -> world.node("n" + node).heapBytes(HEAP_BYTES));
        var cluster = new Cluster(world, 3, 1);
        while (!cluster.isWhole()) {
            cluster.askStatus();
            world.runFor(millis(100));
        }
        writer = cluster.connect(servers -> ClientOptions.servers(servers).live(false));
        report(CARS, CITY_E7, true);
        return cluster;
    }

    /** Moves a run of cars to within a spread of some place, and waits until all have applied. */
    private void report(int cars, int spreadE7, boolean withTags) {
        int first = random.nextInt(CARS);
        int lonE7 = LON_E7 + random.nextInt(CITY_E7 / 4);
        List<Write> writes = new ArrayList<>();
        for (int i = 0; i < cars; i++) {
            String id = id((first + i) % CARS);
            Set<String> tags = withTags
                    ? Set.copyOf(tags(random.nextInt(100), random.nextInt(4) == 0 ? TAGS : 1))
                    : fleet.get(id).tags;
            var car = new Car(
                    id,
                    lonE7 + random.nextInt(-spreadE7, spreadE7),
                    LAT_E7 + random.nextInt(-spreadE7, spreadE7),
                    tags);
            fleet.put(id, car);
            Write.Builder write = Writes.update(id, ++seq, Degrees.fromE7(car.lonE7), Degrees.fromE7(car.latE7));
            writes.add(
                    (withTags ? write.setTags(Writes.tags(tags.stream().sorted().toArray(String[]::new))) : write)
                            .build());
        }
        var done = new AtomicBoolean();
        writer.write(writes, results -> {
            for (int i = 0; i < cars; i++) {
                assertThat(results.get(i).isApplied()).as("%s", results.get(i)).isTrue();
                written = Math.max(written, results.get(i).snapshot());
            }
            done.set(true);
        });
        assertThat(world.runUntil(done::get, millis(30_000))).isTrue();
    }

    private Query heavyQuery(int kind) {
        double lon = Degrees.fromE7(LON_E7 + random.nextInt(CITY_E7 / 4));
        Query.Builder query = switch (kind) {
            case 0 -> Queries.nearest(lon, 52.5, 1_000);
            case 1 -> Queries.circle(lon, 52.5, 3_000).addAllExclude(ids(random.nextInt(CARS), 10_000));
            case 2 -> Queries.ids(ids(random.nextInt(CARS / 2), 1_000).toArray(String[]::new));
            case 3 -> Queries.nearest(lon, 52.5, 100);
            default -> band(kind == 4 ? 2_000 : 250_000);
        };
        if (kind == 3 || (kind != 2 && random.nextInt(3) == 0)) {
            query.getFilterBuilder()
                    .addAllAny(tags(random.nextInt(100), FILTER_TAGS))
                    .addAllNone(tags(random.nextInt(150, 200), FILTER_TAGS));
        }
        return query.build();
    }

    /** The city's northern half, with all its spare corners on its southern edge. */
    private static Query.Builder band(int corners) {
        double[] lonLat = new double[2 * corners];
        for (int i = 0; i < corners - 3; i++) {
            lonLat[2 * i] = 13 + (double) i / (corners - 4);
            lonLat[2 * i + 1] = 52.5;
        }
        System.arraycopy(new double[] {14, 53, 13, 53, 13, 52.5}, 0, lonLat, 2 * corners - 6, 6);
        return Queries.within(lonLat);
    }

    private void check(Query query, List<Member> members) {
        Set<String> any = Set.copyOf(query.getFilter().getAnyList());
        Set<String> none = Set.copyOf(query.getFilter().getNoneList());
        Set<String> excluded = Set.copyOf(query.getExcludeList());
        Set<String> named = Set.copyOf(query.getIds().getValuesList());
        List<String> expected = fleet.values().stream()
                .filter(car ->
                        (any.isEmpty() || !Collections.disjoint(any, car.tags)) && Collections.disjoint(none, car.tags))
                .filter(car -> !excluded.contains(car.id) && (!query.hasIds() || named.contains(car.id)))
                .filter(car -> !query.hasWithin() || car.latE7 >= LAT_E7)
                .filter(car -> !query.hasCircle()
                        || meters(query.getCircle().getLon(), car)
                                <= query.getCircle().getMeters())
                .sorted(Comparator.comparingDouble(
                        car -> meters(query.getNearest().getLon(), car)))
                .limit(query.hasNearest() ? query.getNearest().getK() : CARS)
                .map(Car::id)
                .sorted()
                .toList();
        assertThat(members.stream().map(Member::getId).sorted().toList())
                .as("%s", query.getShapeCase())
                .isEqualTo(expected);
    }

    private static double meters(double lon, Car car) {
        return Sphere.meters(Degrees.toE7(lon), LAT_E7, car.lonE7, car.latE7);
    }

    private static List<String> ids(int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj(MixedLimitsTest::id)
                .toList();
    }

    private static String id(int car) {
        return "%064d".formatted(car);
    }

    private static List<String> tags(int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj("%0128d"::formatted)
                .toList();
    }
}

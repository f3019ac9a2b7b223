package io.starling.cluster.node;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Answer;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.Member;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.api.v1.Road;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.MapPort;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.Reply;
import io.starling.cluster.sim.World;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Place;
import io.starling.model.geo.Sphere;
import io.starling.roads.RoadMap;
import io.starling.roads.plain.RoadOracle;
import io.starling.roads.plain.Town;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Cars and riders in one space, with a record of both from which each answer by road is checked. */
final class Taxis {
    static final String MAP = "city";
    private static final int CARS = 200;

    final List<String> refusals = new ArrayList<>();
    final List<Asked> answered = new ArrayList<>();

    private final World world;
    private final Town town;
    private final SplittableRandom random = new SplittableRandom(7);
    private final Map<String, RoadOracle> oracles = new HashMap<>();
    /** By car and snapshot. */
    private final Map<String, NavigableMap<Long, Write>> history = new HashMap<>();

    private long seq;

    record Asked(Query query, Answer answer) {}

    private record Ranked(String id, long seq, double cost, double meters) {}

    Taxis(World world, Town town) {
        this.world = world;
        this.town = town;
    }

    /** Begins a put. The list gets "done", or the words of its failure. */
    List<String> beginPut(Ports gateway, String name, long seen, ByteBuffer file) {
        return beginPut(gateway.maps(), name, seen, file);
    }

    List<String> beginPut(MapPort maps, String name, long seen, ByteBuffer file) {
        List<String> outcome = new ArrayList<>();
        MapPort.Upload upload =
                maps.put(name, seen, Reply.<MapInfo>of(map -> outcome.add("done"), outcome::add), outcome::add);
        upload.add(ByteString.copyFrom(file), upload::end);
        closeWhenOver(upload, outcome);
        return outcome;
    }

    String put(Ports gateway, String name, long seen, ByteBuffer file) {
        List<String> outcome = beginPut(gateway, name, seen, file);
        assertThat(world.runUntil(() -> !outcome.isEmpty(), millis(60_000))).isTrue();
        return outcome.get(0);
    }

    String put(Ports gateway, Town streets) {
        return put(gateway, MAP, 0, know(streets));
    }

    /** Answers may now name this town's map. */
    ByteBuffer know(Town streets) {
        oracles.computeIfAbsent(RoadMap.text(streets.map.hash()), hash -> new RoadOracle(streets.roads));
        return streets.map.file();
    }

    /** So many report, without waiting for the outcomes. */
    void drive(Ports gateway, int cars) {
        var request = WriteRequest.newBuilder();
        for (int car : random.ints(0, CARS).distinct().limit(cars).toArray()) {
            long place = town.somePlace(random);
            Write.Builder write = request.addWritesBuilder()
                    .setId("car-" + car)
                    .setSeq(++seq)
                    .setLon(Degrees.fromE7(Place.lon(place)))
                    .setLat(Degrees.fromE7(Place.lat(place)))
                    .setSpeed(random.nextInt(5))
                    .setHeading(random.nextInt(180));
            write.getTagsBuilder().addValues(car < 3 ? "van" : random.nextBoolean() ? "free" : "busy");
        }
        WriteRequest sent = request.build();
        gateway.writes().write(sent, reply -> {
            for (int i = 0; i < cars; i++) {
                assertThat(reply.getOutcomes(i)).isIn(Outcome.APPLIED, Outcome.REFUSED);
                if (reply.getOutcomes(i) == Outcome.APPLIED) {
                    history.computeIfAbsent(sent.getWrites(i).getId(), id -> new TreeMap<>())
                            .merge(
                                    reply.getSnapshots(i),
                                    sent.getWrites(i),
                                    (one, other) -> one.getSeq() > other.getSeq() ? one : other);
                }
            }
        });
    }

    void placeAll(Ports gateway) {
        drive(gateway, CARS);
        world.runFor(millis(500));
    }

    Query someQuery() {
        long place = town.somePlace(random);
        boolean timed = random.nextBoolean();
        Query.Builder query = Query.newBuilder();
        query.getNearestBuilder()
                .setLon(Degrees.fromE7(Place.lon(place)))
                .setLat(Degrees.fromE7(Place.lat(place)))
                .setK(1 + random.nextInt(7))
                .getRoadBuilder()
                .setMap(MAP)
                .setBy(timed ? Road.By.SECONDS : Road.By.METERS)
                .setMax(random.nextInt(timed ? 1_800 : 5_000));
        if (random.nextBoolean()) {
            query.getFilterBuilder().addAll(random.nextInt(3) == 0 ? "van" : "free");
        }
        return query.build();
    }

    /** Asks one by itself, and a batch. */
    void ask(Ports gateway) {
        Query single = someQuery();
        gateway.queries()
                .query(single, Reply.of(parts -> answered.add(new Asked(single, parts.decoded())), refusals::add));
        List<Query> batch = Stream.generate(this::someQuery).limit(3).toList();
        Consumer<List<Answers>> onAnswers = all -> {
            List<Answer> answers = all.stream().map(Answers::decoded).toList();
            assertThat(answers)
                    .extracting(each -> each.getMap() + each.getSnapshot())
                    .containsOnly(answers.get(0).getMap() + answers.get(0).getSnapshot());
            IntStream.range(0, batch.size()).forEach(i -> answered.add(new Asked(batch.get(i), answers.get(i))));
        };
        gateway.queries().queryAll(batch, Reply.of(onAnswers, refusals::add));
    }

    /** Asks some, all of which must be answered rightly, and returns the maps that they name. */
    List<String> askAndCheck(Ports gateway) {
        IntStream.range(0, 5).forEach(unused -> ask(gateway));
        return check();
    }

    /** The same for those that were asked since the last check. */
    List<String> check() {
        world.runFor(millis(1_000));
        assertThat(refusals).isEmpty();
        answered.forEach(this::check);
        assertThat(answered).anyMatch(each -> each.answer.getMembersCount() > 0);
        List<String> maps =
                answered.stream().map(each -> each.answer.getMap()).distinct().toList();
        answered.clear();
        return maps;
    }

    private void check(Asked asked) {
        var nearest = asked.query.getNearest();
        long rider = Place.of(Degrees.toE7(nearest.getLon()), Degrees.toE7(nearest.getLat()));
        RoadOracle oracle = oracles.get(asked.answer.getMap());
        List<Ranked> truth = history.values().stream()
                .map(reports -> reports.floorEntry(asked.answer.getSnapshot()))
                .filter(Objects::nonNull)
                .map(Map.Entry::getValue)
                .filter(car -> car.getTags()
                        .getValuesList()
                        .containsAll(asked.query.getFilter().getAllList()))
                .flatMap(car -> rank(car, rider, nearest.getRoad().getBy(), oracle))
                .filter(car -> car.cost <= nearest.getRoad().getMax())
                .sorted(Comparator.comparingDouble(Ranked::cost).thenComparing(Ranked::id))
                .limit(nearest.getK())
                .toList();
        boolean timed = nearest.getRoad().getBy() == Road.By.SECONDS;
        assertThat(asked.answer.getMembersList())
                .as("%s", asked.query)
                .map((Member each) -> new Ranked(
                        each.getId(),
                        each.getSeq(),
                        timed ? each.getRoadSeconds() : each.getRoadMeters(),
                        each.getMeters()))
                .isEqualTo(truth);
        assertThat(asked.answer.getOffRoad()).isEqualTo(oracle.isOffRoad(rider));
    }

    private static Stream<Ranked> rank(Write car, long rider, Road.By by, RoadOracle oracle) {
        int lon = Degrees.toE7(car.getLon());
        int lat = Degrees.toE7(car.getLat());
        double meters = Sphere.meters(Place.lon(rider), Place.lat(rider), lon, lat);
        return oracle
                .cost(Place.of(lon, lat), (int) (car.getSpeed() * 1e6), Degrees.toE7(car.getHeading()), rider, by)
                .stream()
                .mapToObj(cost -> new Ranked(car.getId(), car.getSeq(), cost / 1000.0, meters));
    }

    private void closeWhenOver(MapPort.Upload upload, List<String> outcome) {
        world.after(millis(10), outcome.isEmpty() ? () -> closeWhenOver(upload, outcome) : upload::close);
    }
}

package io.starling.cluster.ledger.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Area;
import io.starling.api.v1.Ring;
import io.starling.model.geo.Box;
import io.starling.model.geo.Effort;
import io.starling.model.geo.Place;
import io.starling.model.geo.Polygons;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What spares most reports a search or a test must never change its result. */
class ShortcutsTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void theSiftedLevelsHoldEveryBoxAtAPlace() {
        List<Box> boxes = Stream.generate(this::anyBox).limit(1500).toList();
        var grid = new FenceGrid();
        IntStream.range(0, boxes.size()).forEach(number -> grid.add(boxes.get(number), number));
        IntStream.range(0, 500).forEach(number -> grid.remove(boxes.get(number), number));
        long[] places = IntStream.range(0, 9000)
                .mapToLong(i -> placeIn(boxes.get(i % boxes.size())))
                .toArray();
        int[] levels = new int[places.length];

        grid.sift(places, places.length, levels, new int[places.length]);

        for (int i = 0; i < places.length; i++) {
            int lon = Place.lon(places[i]);
            int lat = Place.lat(places[i]);
            var hits = new Hits();
            grid.find(levels[i], lon, lat, hits);
            assertThat(Arrays.stream(hits.indexes, 0, hits.size).sorted().toArray())
                    .isEqualTo(IntStream.range(500, boxes.size())
                            .filter(number -> boxes.get(number).contains(lon, lat))
                            .toArray());
        }
    }

    @Test
    void tilesAgreeWithTheirPolygons() {
        var effort = new Effort();
        for (int i = 0; i < 300; i++) {
            Box box = anyBox();
            long[] corners = IntStream.range(0, random.nextInt(3, 9))
                    .mapToLong(corner -> placeIn(box))
                    .toArray();
            var area = Area.newBuilder();
            Ring.Builder ring = area.addPolygonsBuilder().addRingsBuilder();
            for (int corner = 0; corner <= corners.length; corner++) {
                long place = corners[corner % corners.length];
                ring.addLonLat(Place.lon(place) / 1e7).addLonLat(Place.lat(place) / 1e7);
            }
            Polygons polygons = Polygons.of(area.build());
            var tiles = new Tiles(polygons);
            assertThat(Stream.generate(() -> placeIn(box)).limit(1000))
                    .allMatch(place -> tiles.contains(Place.lon(place), Place.lat(place), effort)
                            == polygons.contains(Place.lon(place), Place.lat(place), effort));
        }
    }

    /** From under a metre across to the whole globe. Some reach a pole or the 180th meridian. */
    private Box anyBox() {
        long centre = placeIn(Box.GLOBE);
        long half = random.nextLong(1, 1L << random.nextInt(4, 33));
        return new Box(
                (int) Math.max(Box.GLOBE.west(), Place.lon(centre) - half),
                (int) Math.max(Box.GLOBE.south(), Place.lat(centre) - half),
                (int) Math.min(Box.GLOBE.east(), Place.lon(centre) + half),
                (int) Math.min(Box.GLOBE.north(), Place.lat(centre) + half));
    }

    private long placeIn(Box box) {
        return Place.of(oftenAtAnEnd(box.west(), box.east()), oftenAtAnEnd(box.south(), box.north()));
    }

    private int oftenAtAnEnd(int least, int most) {
        return switch (random.nextInt(8)) {
            case 0 -> least;
            case 1 -> most;
            default -> random.nextInt(least, most + 1);
        };
    }
}

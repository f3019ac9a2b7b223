package io.starling.cli.maps;

import static io.starling.cli.maps.Osm.at;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.starling.api.v1.Road;
import io.starling.cli.maps.Osm.Spot;
import io.starling.roads.Profile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules of docs/roads.md, each in the smallest town that shows it. */
class RoadRulesTest {
    private static final String STREET = "highway=residential";
    private static final String ONE_WAY = STREET + " oneway=yes";
    // On the banks of the river. It is 500 m from one to the other by the crossing, and else 4,500.
    private static final Spot WEST = at(0, -100);
    private static final Spot EAST = at(300, -100);
    private static final Spot MIDSTREAM = at(150, 0);

    private final Osm osm = new Osm();

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(textBlock = """
            car,  highway=motorway,                                          true,  false
            car,  highway=motorway oneway=no,                                true,  true
            car,  highway=primary oneway=reversible,                         false, false
            car,  highway=primary oneway=alternating,                        true,  true
            car,  highway=primary oneway=-1,                                 false, true
            car,  highway=primary junction=roundabout,                       true,  false
            car,  highway=primary junction=circular oneway=no,               true,  true
            car,  highway=primary oneway:motor_vehicle=yes,                  true,  false
            car,  highway=primary motorcar:backward=no,                      true,  false
            car,  highway=primary access:forward=private,                    false, true
            car,  highway=primary oneway=yes oneway:motorcar=no,             true,  true
            car,  highway=primary oneway=yes oneway:bicycle=no,              true,  false
            car,  highway=primary vehicle=no motor_vehicle:forward=yes,      true,  false
            car,  highway=primary vehicle:backward=agricultural;forestry,    true,  false
            car,  highway=primary access:backward=delivery;destination,      true,  true
            car,  highway=primary vehicle=no vehicle:conditional=yes@Sa-Su,  true,  true
            car,  highway=primary vehicle=no vehicle:conditional=yes@wet,    false, false
            car,  highway=road access=no access:conditional=delivery@Sa,     false, false
            car,  highway=road access=no access:conditional=no@(Mo;Tu);yes@(dusk-dawn), true, true
            car,  highway=road access=no access:conditional=destination;delivery@Sa, true, true
            car,  highway=road access=no access:conditional=yes@(06:00-10:00_AND_disabled), false, false
            car,  highway=road access=no access:conditional=yes@(Sa-Su_and_10:00-18:00), true, true
            car,  highway=road access=no access:conditional=yes@(May-Oct),   true,  true
            car,  highway=road motorcar=no vehicle:conditional=yes@Sa,       false, false
            car,  highway=road vehicle:forward=no vehicle:forward:conditional=yes@9:00-10:00, true, true
            car,  highway=road oneway=yes motorcar:conditional=yes@Sa,       true,  false
            bike, highway=primary vehicle:backward=no bicycle=yes,           true,  true
            bike, highway=primary oneway:vehicle=yes bicycle=yes,            true,  false
            foot, highway=primary access:backward=no foot=yes,               true,  true
            car,  highway=pedestrian motor_vehicle=yes,                      true,  true
            car,  highway=pedestrian vehicle=destination,                    true,  true
            car,  highway=pedestrian,                                        false, false
            car,  route=ferry motorcar=yes,                                  false, false
            car,  highway=unclassified route=ferry motor_vehicle=yes,        false, false
            foot, highway=unclassified route=shuttle_train foot=yes,         false, false
            bike, highway=primary oneway=yes,                                true,  false
            bike, highway=cycleway oneway=-1,                                false, true
            bike, highway=primary oneway:bicycle=yes,                        true,  false
            bike, highway=primary oneway=yes oneway:bicycle=no,              true,  true
            bike, highway=primary oneway=yes cycleway=opposite_lane,         true,  true
            bike, highway=primary oneway=yes cycleway:left:oneway=-1,        true,  true
            bike, highway=primary oneway=yes cycleway:right:oneway=yes,      true,  false
            bike, highway=primary oneway:motor_vehicle=yes,                  true,  true
            bike, highway=motorway,                                          false, false
            foot, highway=primary oneway=yes,                                true,  true
            foot, highway=primary oneway=reversible,                         true,  true
            foot, highway=footway oneway:foot=yes,                           true,  false
            foot, highway=footway foot:backward=no,                          true,  false
            foot, highway=steps oneway=-1,                                   false, true
            """)
    void tagsGiveAccessAndDirection(String traveller, String tags, boolean eastwards, boolean westwards)
            throws IOException {
        river();
        osm.way(tags, at(0, 0), MIDSTREAM, at(300, 0));
        Trips trips = trips(osm.xml(), Profile.valueOf(traveller.toUpperCase(Locale.ROOT)));
        assertCost(trips, WEST, EAST, eastwards ? 500 : 4_500);
        assertCost(trips, EAST, WEST, westwards ? 500 : 4_500);
    }

    @ParameterizedTest
    @CsvSource({"highway=construction", "highway=bridleway", "highway=pedestrian", "highway=service access=no"})
    void aBollardBlocksWhateverClosedWayTouchesIt(String tags) throws IOException {
        river();
        osm.way(STREET, at(0, 0), MIDSTREAM, at(300, 0));
        osm.tag(MIDSTREAM, "barrier=bollard");
        osm.way(tags, MIDSTREAM, at(150, 80));
        assertCost(trips(), WEST, EAST, 4_500);
    }

    @ParameterizedTest
    @CsvSource({"yes@06:00-22:00, 500", "yes@permit_holder, 4500"})
    void aGateThatOpensAtSomeHoursIsOpen(String rule, int meters) throws IOException {
        river();
        osm.way(STREET, at(0, 0), MIDSTREAM, at(300, 0));
        osm.tag(MIDSTREAM, "barrier=gate access=no access:conditional=" + rule);
        assertCost(trips(), WEST, EAST, meters);
    }

    @Test
    void aGateAtTheMouthOfADrivewayClosesOnlyThat() throws IOException {
        river();
        osm.way("highway=service", at(0, 0), at(300, 0));
        osm.tag(at(0, 0), "barrier=gate access=private");
        assertCost(trips(), WEST, EAST, 4_500);
    }

    @ParameterizedTest
    @CsvSource({"highway=service access=private", "highway=track motor_vehicle=agricultural", "highway=path"})
    void soDoesOneAtTheMouthOfAWayThatIsClosedAnyway(String tags) throws IOException {
        river();
        osm.way(STREET, at(0, 0), MIDSTREAM, at(300, 0));
        osm.tag(MIDSTREAM, "barrier=gate access=private");
        osm.way(tags, MIDSTREAM, at(150, 80));
        assertCost(trips(), WEST, EAST, 500);
    }

    @ParameterizedTest
    @CsvSource({"no_u_turn, 1", "only_straight_on, 2"})
    void aBannedUTurnIsNotTaken(String word, int to) throws IOException {
        osm.way(STREET, at(0, 0), at(1_000, 0));
        osm.way(STREET, at(1_000, 0), at(2_000, 0));
        osm.way(ONE_WAY, at(1_000, 500), at(1_000, 0));
        assertThat(headingEast(at(900, 0), at(800, 0))).isCloseTo(300, within(1.0));
        osm.restrict("restriction=" + word, List.of(1), at(1_000, 0), List.of(to));
        assertThat(headingEast(at(900, 0), at(800, 0))).isCloseTo(2_300, within(1.0));
    }

    @Test
    void noCarTurnsRoundWhereTwoWaysMerelyMeet() throws IOException {
        osm.way(STREET, at(0, 0), at(1_000, 0));
        osm.way(STREET + " bridge=yes", at(1_000, 0), at(2_000, 0));
        osm.way("highway=footway", at(1_000, 0), at(1_000, 100));
        assertThat(headingEast(at(900, 0), at(800, 0))).isCloseTo(2_300, within(1.0));
    }

    @Test
    void theWordOfARestrictionTellsTheHalvesOfAnUnsplitWay() throws IOException {
        osm.way(STREET, at(0, -1_000), at(0, 0));
        osm.way(STREET, at(-1_000, 0), at(0, 0), at(1_000, 0));
        osm.restrict("restriction=no_left_turn", List.of(1), at(0, 0), List.of(2));
        assertCost(trips(), at(0, -100), at(100, 0), 200);
        assertCost(trips(), at(0, -100), at(-100, 0), 2_200);
    }

    @ParameterizedTest
    @CsvSource({"hour_on=07:00 hour_off=09:00", "day_on=Monday day_off=Friday", "date_on=2020-06-01"})
    void aRestrictionForSomeTimesIsIgnoredInItsOlderTagsToo(String times) throws IOException {
        osm.way(STREET, at(0, -1_000), at(0, 0));
        osm.way(STREET, at(-1_000, 0), at(0, 0), at(1_000, 0));
        osm.restrict("restriction=no_left_turn " + times, List.of(1), at(0, 0), List.of(2));
        assertCost(trips(), at(0, -100), at(-100, 0), 200);
    }

    @Test
    void aCarOnAViaWayKeepsItsTurn() throws IOException {
        osm.way(STREET, at(0, 0), at(500, 0));
        osm.way(STREET, at(500, 0), at(1_000, 0));
        osm.way(STREET, at(1_000, 0), at(2_000, 0));
        osm.way(STREET, at(1_000, 0), at(1_000, 500));
        osm.way(STREET, at(500, 0), at(500, -2_000));
        osm.restrict("restriction=no_left_turn", 1, List.of(2), 4);
        assertThat(headingEast(at(800, 0), at(1_000, 100))).isCloseTo(300, within(1.0));
        assertThat(headingEast(at(400, 0), at(1_000, 100))).isGreaterThan(1_600);
    }

    @Test
    void aCarOnAJunctionLeavesByAnyStreet() throws IOException {
        List<Spot> ends = List.of(at(500, 0), at(0, 500), at(-500, 0), at(0, -500));
        ends.forEach(end -> osm.way(ONE_WAY, at(0, 0), end));
        for (Spot end : ends) {
            assertCost(trips(), at(0, 0), at(end.east() / 5, end.north() / 5), 100);
        }
    }

    @Test
    void oneWayRoadsIntoAndOutOfALargeTownAreKept() throws IOException {
        grid(12);
        osm.way(ONE_WAY, at(-1_000, 0), at(0, 0));
        osm.way(ONE_WAY, at(0, 400), at(-1_000, 400));
        assertCost(trips(), at(-700, 0), at(-700, 400), 1_800);
    }

    @Test
    void smallIslandsAreDroppedFromAVillage() throws IOException {
        grid(3);
        osm.way("highway=service", at(0, 0), at(-10, 0), at(-20, 0), at(-20, 100));
        osm.tag(at(-10, 0), "barrier=gate access=private");
        assertCost(trips(), at(0, 150), at(-15, 80), 85);
    }

    @Test
    void aLongRoadThatPassesByMakesNoIslandOfAVillage() throws IOException {
        grid(3);
        osm.way("highway=trunk", at(-10_000, -500), at(10_000, -500));
        assertCost(trips(), at(0, 100), at(100, 0), 200);
    }

    @Test
    void aFerryJoinsNothing() throws IOException {
        grid(12);
        osm.way("route=ferry", at(0, 0), at(-20, 0));
        osm.way("highway=service", at(-20, 0), at(-20, 100));
        assertCost(trips(), at(0, 150), at(-15, 80), 85);
    }

    @Test
    void aWayThatLeavesTheExtractIsSplit() throws IOException {
        river();
        osm.way(STREET, at(0, -200), at(50, -3_000), at(290, -300), at(300, -200));
        assertCost(trips(osm.xml(spot -> spot.north() > -500), Profile.CAR), WEST, EAST, 4_500);
    }

    @Test
    void aJunctionWhoseRoadsAreAllCutOffDoesNoHarm() throws IOException {
        river();
        osm.way(STREET, at(600, -900), at(650, -490));
        osm.way(STREET, at(650, -490), at(700, -900));
        osm.way(STREET, at(0, 2_000), at(0, 2_000));
        assertCost(trips(osm.xml(spot -> spot.north() > -500), Profile.CAR), WEST, EAST, 4_500);
    }

    private void river() {
        osm.way(STREET, at(0, -200), at(0, 0), at(0, 2_000));
        osm.way(STREET, at(300, -200), at(300, 0), at(300, 2_000));
        osm.way(STREET, at(0, 2_000), at(300, 2_000));
    }

    private void grid(int side) {
        for (int i = 0; i < side; i++) {
            for (int j = 1; j < side; j++) {
                osm.way(STREET, at(200 * i, 200 * j - 200), at(200 * i, 200 * j));
                osm.way(STREET, at(200 * j - 200, 200 * i), at(200 * j, 200 * i));
            }
        }
    }

    private Trips trips() throws IOException {
        return trips(osm.xml(), Profile.CAR);
    }

    private Trips trips(String xml, Profile profile) throws IOException {
        return new Trips(Osm.map(folder, xml, profile), Road.By.METERS);
    }

    private double headingEast(Spot from, Spot to) throws IOException {
        return trips().cost(from.lon(), from.lat(), 900_000_000, to.lon(), to.lat());
    }

    private static void assertCost(Trips trips, Spot from, Spot to, double meters) {
        assertThat(trips.cost(from.lon(), from.lat(), to.lon(), to.lat()))
                .as("from %s to %s", from, to)
                .isCloseTo(meters, within(1.0));
    }
}

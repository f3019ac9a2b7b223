package io.starling.cluster.tickets;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.MapInfo;
import io.starling.api.v1.Query;
import io.starling.cluster.port.MapPort;
import io.starling.model.geo.Place;
import io.starling.roads.MapBuilder;
import io.starling.roads.Profile;
import java.util.Map;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which late writes a watch by road heeds follows from its present map. The car's late report is on a street 700 m away. */
class ReplacedMapTest {
    private static final int WALKING = 720_000;
    private static final int DRIVING = 72_000;

    private final Senders senders = new Senders(3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFasterMapBringsALateWriteWithinReachAndASlowerOneTakesItOut(boolean eager) {
        put(WALKING);
        Query.Builder query = Query.newBuilder();
        query.getNearestBuilder()
                .setLon(13.01)
                .setLat(52)
                .setK(3)
                .getRoadBuilder()
                .setMap("city")
                .setMax(60);
        var rider = new Rider(senders, eager, Map.of("rider", query));
        senders.refuse(Senders.report("car", 1));
        assertThat(rider.staleDuring(1000)).isEmpty();

        put(DRIVING);
        rider.staleDuring(700);
        assertThat(rider.marked()).containsExactly("rider");

        put(WALKING);
        rider.staleDuring(2000);
        assertThat(rider.marked()).isEmpty();
    }

    private void put(int pace) {
        var builder = new MapBuilder(Profile.CAR);
        builder.addEdge(
                new long[] {Place.of(130_000_000, 520_000_000), Place.of(130_100_000, 520_000_000)}, pace, pace, true);
        MapPort maps = senders.nodes.ports(senders.bystander).maps();
        assertThat(senders.nodes.<MapInfo>ask(reply -> {
                    MapPort.Upload upload = maps.put("city", 0, reply, Assertions::fail);
                    upload.add(ByteString.copyFrom(builder.build().file()), upload::end);
                }))
                .isPresent();
    }
}

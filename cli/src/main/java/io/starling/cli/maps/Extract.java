package io.starling.cli.maps;

import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.graphhopper.GraphHopper;
import com.graphhopper.GraphHopperConfig;
import com.graphhopper.util.GHUtility;
import com.graphhopper.util.TurnCostsConfig;
import io.starling.model.BadInput;
import io.starling.roads.Profile;
import io.starling.roads.RoadMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;

/** Has GraphHopper read an OpenStreetMap file. Its rules decide which roads are open, how fast, and which turns are banned. */
public final class Extract {
    /** What they say of a bad file comes as an exception too. Protobuf would warn that the reader's classes are old. */
    private static final List<Logger> LIBRARIES = Stream.of("com.graphhopper", "com.google.protobuf")
            .map(Logger::getLogger)
            .toList();

    private Extract() {}

    /** Throws {@link BadInput} if the file is of no use. */
    public static RoadMap toMap(Path file, Profile profile) throws IOException {
        LIBRARIES.forEach(logger -> logger.setLevel(Level.OFF));
        Path scratch = Files.createTempDirectory("starling-map");
        try {
            GraphHopper hopper = read(file, profile, scratch);
            try {
                return new Streets(hopper, profile).toMap();
            } finally {
                hopper.close();
            }
        } finally {
            MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    static GraphHopper read(Path file, Profile profile, Path scratch) throws IOException {
        // GraphHopper knows plain XML only by an ending in small letters.
        Path link = Files.createSymbolicLink(
                scratch.resolve(file.getFileName().toString().toLowerCase(Locale.ROOT)), file.toAbsolutePath());
        var rules = new com.graphhopper.config.Profile(profile.word())
                .setCustomModel(GHUtility.loadCustomModelFromJar(profile.word() + ".json"));
        if (profile == Profile.CAR) {
            rules.setTurnCostsConfig(new TurnCostsConfig(List.of("motorcar", "motor_vehicle"), profile.uTurnMs / 1000));
        }
        var config = new GraphHopperConfig()
                .setProfiles(List.of(rules))
                .putObject("datareader.file", link.toString())
                .putObject("datareader.instructions", false)
                .putObject("graph.location", scratch.resolve("graph.d").toString())
                .putObject("graph.dataaccess.default_type", "RAM")
                .putObject(
                        "import.osm.ignored_highways",
                        profile == Profile.CAR ? "footway,cycleway,path,pedestrian,steps" : "")
                .putObject("graph.encoded_values", "road_class,road_environment," + valuesFor(profile));
        try {
            return new GraphHopper().init(config).importOrLoad();
        } catch (RuntimeException failure) {
            Throwable cause = Throwables.getRootCause(failure);
            Throwables.throwIfInstanceOf(cause, OutOfMemoryError.class);
            String words = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
            throw words.contains("must not be empty")
                    ? noRoads(profile)
                    : BadInput.of(
                            "it is damaged, or no OpenStreetMap file: %s", BadInput.quote(words.replace('\n', ' ')));
        }
    }

    static BadInput noRoads(Profile profile) {
        return BadInput.of("it has no road for the profile %s", profile.word());
    }

    /** Those that GraphHopper's own model of the profile reads. */
    private static String valuesFor(Profile profile) {
        String ofPaths = ",foot_road_access,hike_rating,mtb_rating,country";
        return switch (profile) {
            case CAR -> "car_access,car_average_speed";
            case BIKE -> "bike_access,bike_average_speed,bike_priority,bike_road_access,roundabout" + ofPaths;
            case FOOT -> "foot_access,foot_average_speed,foot_priority" + ofPaths;
        };
    }
}

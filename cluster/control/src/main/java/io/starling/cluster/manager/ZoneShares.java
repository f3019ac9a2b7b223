package io.starling.cluster.manager;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;

import io.starling.cluster.wire.Region;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Bends the twins' shares for each zone's gateways, so that as few results as possible cross between zones. Over all
 * gateways, each twin still gets the share that it was given.
 */
final class ZoneShares {
    private static final int WHOLE = 10_000;

    private final Map<String, Double> gatewaysByZone;
    private final Function<Region, String> zoneOf;

    ZoneShares(List<String> gatewayZones, Function<Region, String> zoneOf) {
        this.zoneOf = zoneOf;
        gatewaysByZone = gatewayZones.stream()
                .collect(groupingBy(zone -> zone, summingDouble(zone -> 1.0 / gatewayZones.size())));
    }

    List<Region> seenFrom(String zone, List<Region> regions) {
        if (gatewaysByZone.size() < 2 || gatewaysIn(zone) == 0) {
            return regions;
        }
        var byBox = regions.stream().filter(ZoneShares::answers).collect(groupingBy(Region::getBounds));
        return regions.stream()
                .map(region -> bend(region, byBox.getOrDefault(region.getBounds(), List.of()), zone))
                .toList();
    }

    private Region bend(Region region, List<Region> twins, String own) {
        if (twins.size() < 2 || !answers(region)) {
            return region;
        }
        double total = twins.stream().mapToDouble(Region::getShare).sum();
        Map<String, Double> shares =
                twins.stream().collect(groupingBy(zoneOf, summingDouble(twin -> twin.getShare() / total)));
        double stays = Math.min(1, shares.getOrDefault(own, 0.0) / gatewaysIn(own));
        double allSpare = shares.keySet().stream()
                .mapToDouble(zone -> spareIn(zone, shares))
                .sum();
        String zone = zoneOf.apply(region);
        double toZone = zone.equals(own) ? stays : allSpare == 0 ? 0 : (1 - stays) * spareIn(zone, shares) / allSpare;
        double share = toZone * region.getShare() / total / shares.getOrDefault(zone, 1.0);
        // A share of 0 would make it a spare, which ranks lower as a refuge.
        return region.toBuilder()
                .setShare((int) Math.max(1, Math.round(WHOLE * share)))
                .build();
    }

    /** The share that a zone's twins have left for the gateways of other zones. */
    private double spareIn(String zone, Map<String, Double> shares) {
        return Math.max(0, shares.getOrDefault(zone, 0.0) - gatewaysIn(zone));
    }

    private double gatewaysIn(String zone) {
        return gatewaysByZone.getOrDefault(zone, 0.0);
    }

    private static boolean answers(Region region) {
        return region.getShare() > 0 && region.getPhase() == Region.Phase.SERVING;
    }
}

package io.starling.bench.roads;

/** A disc in a town, in the terms of a {@link Position}. */
public record Spot(int town, double x, double y, double radiusMeters) {
    public boolean holds(Position position) {
        double east = position.x - x;
        double north = position.y - y;
        return position.town == town && east * east + north * north <= radiusMeters * radiusMeters;
    }
}

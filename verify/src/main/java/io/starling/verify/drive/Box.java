package io.starling.verify.drive;

/** Where most of the objects move, in degrees. */
public record Box(double west, double south, double east, double north) {
    public Box {
        if (!(-180 <= west && west < east && east <= 180 && -90 <= south && south < north && north <= 90)) {
            throw new IllegalArgumentException("A box is WEST,SOUTH,EAST,NORTH in degrees, with west below east and"
                    + " south below north, not " + west + "," + south + "," + east + "," + north + ".");
        }
    }
}

package io.starling.cli.remote;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/** Reads the numbers in options. Java's parser of doubles takes a suffix, and would read {@code 1d} as 1. */
public final class Decimals {
    private Decimals() {}

    /** Null if the text is no plain number. */
    static @Nullable Double tryParse(String text) {
        try {
            return new BigDecimal(text.strip()).doubleValue();
        } catch (NumberFormatException notPlain) {
            return null;
        }
    }

    public static double parse(String text) {
        Double number = tryParse(text);
        if (number == null) {
            throw new TypeConversionException("'" + text + "' is no plain number. Write it like 12.5, without a unit");
        }
        return number;
    }
}

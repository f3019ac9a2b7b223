package io.starling.cli.demo;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;

/** Opens a page on the user's desktop. {@code java.awt.Desktop} would need a Java runtime that is not headless. */
final class Browser {
    private Browser() {}

    static void open(URI address) {
        boolean mac = System.getProperty("os.name", "").startsWith("Mac");
        if (!mac && System.getenv("DISPLAY") == null && System.getenv("WAYLAND_DISPLAY") == null) {
            return;
        }
        try {
            new ProcessBuilder(mac ? "open" : "xdg-open", address.toString())
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.DISCARD)
                    .start();
        } catch (IOException e) {
            System.err.println("No browser could be started, so open that address yourself. " + e.getMessage());
        }
    }
}

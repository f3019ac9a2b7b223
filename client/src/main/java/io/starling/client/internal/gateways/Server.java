package io.starling.client.internal.gateways;

import java.util.List;

/** A {@code HOST:PORT} that the user has given or a node advertises. It stands for all of its {@link Gateway}s. */
final class Server {
    final String name;
    final boolean given;
    boolean advertised;

    /** Its node drains or stands by, so others should have its work. */
    boolean retiring;

    /** What its name last resolved to. */
    List<String> addresses = List.of();

    boolean lookingUp;

    /** Whether any lookup has ended, if only in failure. */
    boolean lookedUp;

    Server(String name, boolean given) {
        this.name = name;
        this.given = given;
    }
}

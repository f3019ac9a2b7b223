package io.starling.cli.remote;

import io.starling.server.api.guard.Authority;

/** Nodes and the client give advice to programs. This turns it into a command's options. */
final class Remedies {
    private Remedies() {}

    static String forCommand(String failure) {
        return failure.replace(Authority.SEND_A_TOKEN, "give it with --token, or in STARLING_TOKEN")
                .replace("it needs TLS", "it needs TLS (--ca or --tls)");
    }
}

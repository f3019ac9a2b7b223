package io.starling.client;

import io.starling.client.internal.transport.Addresses;
import io.starling.client.internal.transport.Loop;
import io.starling.client.internal.transport.NettyLoop;
import io.starling.client.internal.transport.Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** How a client connects. Each method changes these options and returns them. A client keeps those that it connected with. */
public final class ClientOptions {
    final Settings settings = new Settings();
    Loop.Factory loops = NettyLoop::new;

    private ClientOptions(List<String> servers) {
        require(!servers.isEmpty(), "Give at least one server, as HOST:PORT");
        settings.servers = servers.stream().map(String::strip).distinct().toList();
        for (String server : settings.servers) {
            require(
                    Addresses.isServer(server),
                    "A server is given as HOST:PORT, such as 127.0.0.1:7000 or [::1]:7000, not '" + server + "'");
        }
    }

    /** Starts from one or more gateways, each as {@code HOST:PORT}. The client learns the others from them. */
    public static ClientOptions servers(String... servers) {
        return new ClientOptions(List.of(servers));
    }

    public static ClientOptions servers(List<String> servers) {
        return new ClientOptions(servers);
    }

    /**
     * Uses no other cluster than the one with this id, which {@code starling status} shows. Without an id, or with an empty
     * one, the client keeps to the cluster that it finds at its start.
     */
    public ClientOptions clusterId(String id) {
        String digits = id.strip().toLowerCase(Locale.ROOT).replaceFirst("^0+", "");
        require(
                id.isBlank() || digits.matches("[0-9a-f]{1,16}"),
                "A cluster's id has up to 16 hexadecimal digits, as 'starling status' shows it, not '" + id + "'");
        settings.clusterId = id.isBlank() ? null : digits;
        return this;
    }

    /**
     * Uses only the given servers. Turn it on behind a load balancer, or to test one node. It is off so that the client
     * spreads its work over the gateways that the cluster names (journal 55).
     */
    public ClientOptions pinned(boolean pinned) {
        settings.pinned = pinned;
        return this;
    }

    /**
     * Whether the writes are live traffic, as by default. Pass false for a restore or a file's load, which goes as fast as
     * the cluster takes it: its waits and refusals then make nobody's results stale.
     */
    public ClientOptions live(boolean live) {
        settings.live = live;
        return this;
    }

    /**
     * For a job that is run again after a failure, such as a file's load. Once a write ends as refused or unknown, no
     * other is sent, so that none overtakes it. In return, a write's wait for
     * earlier ones to its object does not count towards {@link #retryFor}, nor does its wait for a link on which others
     * get through. It is off since a service must go on after a failed write (journal/bugs/bug-wrong-6-retries-out-of-order.md).
     */
    public ClientOptions stopAtFailure(boolean stopsAtFailure) {
        settings.stopsAtFailure = stopsAtFailure;
        return this;
    }

    /**
     * For a bridge that takes live writes from a queue. While this says that the bridge is behind, everybody's results
     * are stale. It is asked a hundred times a second, on the client's thread, and must not block.
     */
    public ClientOptions behind(BooleanSupplier behind) {
        settings.behind = behind;
        return this;
    }

    /** Connects with TLS, and trusts the authorities that the JVM trusts. */
    public ClientOptions tls() {
        settings.tls = true;
        return this;
    }

    /** Connects with TLS, and trusts only the authorities in this PEM file. */
    public ClientOptions trustedCertificates(Path pemFile) {
        settings.trustedCertificates = pemFile;
        return tls();
    }

    /** Sends this bearer token with every call. Blanks around it, such as a file's last newline, are dropped. */
    public ClientOptions token(String token) {
        require(token.strip().matches("[!-~]+"), "A token is printable ASCII without spaces");
        settings.token = token.strip();
        return this;
    }

    /** What operators see as the caller of this client's queries, and others as the sender of its late writes. */
    public ClientOptions name(String name) {
        require(
                name.matches("[ -~]{1,64}") && name.equals(name.strip()),
                "A client's name has 1 to 64 printable ASCII characters, and no blank at either end, not '" + name
                        + "'");
        settings.name = name;
        return this;
    }

    /** Works in this space. A token that names its space needs no such choice, and only an admin's allows another. */
    public ClientOptions space(String name) {
        require(name.matches("[!-~]+"), "A space's name is printable ASCII without blanks, not '" + name + "'");
        settings.space = name;
        return this;
    }

    /** Keeps to the space with this {@code made}, unless 0. Calls then fail rather than reach a later space of its name. */
    public ClientOptions spaceMade(long snapshot) {
        settings.spaceMade = snapshot;
        return this;
    }

    /** How long a query, a lookup or an administrative call may take, failovers included. 5 s by default. */
    public ClientOptions timeout(Duration timeout) {
        require(timeout.toNanos() > 0, "The timeout must be above zero, not " + timeout);
        settings.timeout = timeout;
        return this;
    }

    /**
     * How long refused and unknown writes are tried again. 10 s by default; zero gives each one attempt. At most five
     * minutes, since the cluster remembers a mark's key for ten.
     */
    public ClientOptions retryFor(Duration retryFor) {
        require(
                !retryFor.isNegative() && retryFor.compareTo(Duration.ofMinutes(5)) <= 0,
                "retryFor must be from zero to five minutes, not " + retryFor);
        settings.retryFor = retryFor;
        return this;
    }

    /** How long a write may wait for others to share its request. 3 ms by default. */
    public ClientOptions linger(Duration linger) {
        require(!linger.isNegative(), "linger must not be negative, but is " + linger);
        settings.linger = linger;
        return this;
    }

    /**
     * The memory for writes without an outcome, past which writing blocks. The default is 64 MiB, or an eighth of the heap if that is less.
     * In an outage, the client's tables can take three times as much besides.
     */
    public ClientOptions maxPendingBytes(int maxPendingBytes) {
        require(maxPendingBytes > 0, "maxPendingBytes must be above zero, not " + maxPendingBytes);
        settings.maxPendingBytes = maxPendingBytes;
        return this;
    }

    /**
     * Lets the listeners of different standing queries, and the progress listener, run at the same time, so that together they can
     * use more than one core. It is off since listeners that share data would then race, and only under load (journal 851). Turn
     * it on if yours are thread-safe and make results late. Each query's own calls come one at a time and in order either way.
     */
    public ClientOptions concurrentListeners(boolean concurrent) {
        settings.concurrentListeners = concurrent;
        return this;
    }

    /**
     * Fixes the number of threads that keep standing queries. Several also turn on {@link #concurrentListeners}. By default the
     * client takes one for every 64,000 queries, and another whenever one nears full, up to half of the cores.
     */
    public ClientOptions watchThreads(int watchThreads) {
        require(watchThreads > 0, "watchThreads must be above zero, not " + watchThreads);
        settings.watchThreads = watchThreads;
        settings.concurrentListeners |= watchThreads > 1;
        return this;
    }

    /** Where futures complete. The common pool by default. {@code Runnable::run} is quickest, if nothing then blocks. */
    public ClientOptions executor(Executor executor) {
        settings.executor = executor;
        return this;
    }

    /** Hears of every stream's progress, on the watch threads. It must not block. */
    public ClientOptions progressListener(Consumer<StreamProgress> progressListener) {
        settings.progressListener = progressListener;
        return this;
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}

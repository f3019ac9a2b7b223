package io.starling.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.starling.cluster.port.AdminPort.Duty;
import io.starling.server.api.intake.CallerFiles;
import io.starling.server.api.intake.CallerFiles.Use;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The node may open 200 files, of which it can spare 100. */
@Timeout(Served.PATIENCE_SECONDS)
class CallerFilesTest {
    private static final String QUERY = "GET /v1/objects/car HTTP/1.1\r\n\r\n";

    private final CallerFiles files = new CallerFiles(200);
    private final ScriptedPorts ports = new ScriptedPorts();
    private final Closer closer = Closer.create();

    @AfterEach
    void stop() throws IOException {
        closer.close();
    }

    @Test
    void theUsualLimitsOfFilesLeaveTheDocumentedConnections() {
        assertThat(new CallerFiles(16_384).most(Use.PLACE)).isGreaterThanOrEqualTo(10_000);
        assertThat(new CallerFiles(32_768).most(Use.SERVED_CALLER)).isGreaterThanOrEqualTo(20_000);
    }

    @Test
    void aCallerBeyondThemIsRefused() throws Exception {
        assertThat(serveUntilRefused(start(), "limit of 82 connections")).isEqualTo(82);
    }

    @Test
    void oneWhoIsPassedOnTakesTwo() throws Exception {
        var gateway = new Served(new ScriptedPorts().ports());
        closer.register(gateway::close);
        ports.outage = Optional.of("stands by");
        ports.duty = new Duty(false, List.of("127.0.0.1:" + gateway.port));

        assertThat(serveUntilRefused(start(), "limit of 200 open files")).isEqualTo(46);
    }

    @Test
    void silentCallersMakeWayForNewcomers() throws Exception {
        Served node = start();
        serveUntilRefused(node, "limit of");
        for (int count = 0; count < 300; count++) {
            closer.register(node.connect());
        }

        assertThat(ask(closer.register(node.connect()))).contains("limit of");
        assertThat(files.allows(Use.NEWCOMER)).isTrue();
    }

    @Test
    void withoutAnyFileANewcomerWaitsForOne() throws Exception {
        while (files.take(Use.NEWCOMER)) {}
        Served node = start();
        Socket caller = closer.register(node.connect());
        caller.getOutputStream().write(QUERY.getBytes(UTF_8));
        files.give();

        assertThat(firstLineOfBody(caller)).contains("limit of 200 open files");
    }

    @Test
    void aLongBodyIsStoppedIfItsRepliesNeedOneOfTheLast() throws Exception {
        Served node = start();
        Socket caller = closer.register(node.connect());
        ask(caller);
        while (files.take(Use.SERVED_CALLER)) {}
        String body = "{\"op\":\"remove\",\"id\":\"car\",\"seq\":1}\n".repeat(100_000);
        caller.getOutputStream().write(Served.rawPost("/v1/write", body).getBytes(UTF_8));

        assertThat(new String(caller.getInputStream().readAllBytes(), UTF_8))
                .endsWith("lines was applied: " + files.refusal() + "\"}\n");
    }

    private Served start() throws IOException {
        var node = new Served(ports.ports(), Access.open(), files);
        closer.register(node::close);
        return node;
    }

    private int serveUntilRefused(Served node, String refusal) throws IOException {
        int served = 0;
        while (served < 200 && !ask(closer.register(node.connect())).contains(refusal)) {
            served++;
        }
        return served;
    }

    private static String ask(Socket caller) throws IOException {
        caller.getOutputStream().write(QUERY.getBytes(UTF_8));
        return firstLineOfBody(caller);
    }

    private static String firstLineOfBody(Socket caller) throws IOException {
        return new BufferedReader(new InputStreamReader(caller.getInputStream(), UTF_8))
                .lines()
                .filter(line -> line.startsWith("{"))
                .findFirst()
                .orElseThrow();
    }
}

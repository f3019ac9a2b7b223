package io.starling.server.runtime;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.starling.cluster.consensus.Consensus;
import io.starling.cluster.consensus.RaftConsensus;
import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.ForwardingEnv;
import io.starling.cluster.env.NoMeters;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.ConsensusMessage;
import io.starling.cluster.wire.Envelope;
import io.starling.server.disk.FileDisk;
import io.starling.server.net.HostPort;
import io.starling.server.transport.Transport;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** One process of {@link ConsensusDrill}. It takes orders on its standard input, and prints each commit that it leads. */
final class DrillVoter implements Actor, Consensus.Machine {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final ByteString ENTRY = ByteString.copyFrom(new byte[500]);

    private final Env env;
    private final List<String> seeds;
    private final Consensus consensus;
    private boolean deaf;
    private boolean mute;
    private int spell;
    private long proposedNanos;
    private long entries;
    private long turns;
    private long messages;

    /** Takes its name, its folder and the seeds. */
    public static void main(String[] args) throws IOException {
        var platform = new ThreadPlatform(
                new Transport("drill", args[0], null),
                2,
                actor -> new FileDisk(Path.of(args[1])),
                actor -> new NoMeters(),
                (actor, failure) -> failure.printStackTrace());
        platform.listen(HostPort.parse(args[0]).resolve());
        DrillVoter voter = platform.spawn(Address.SEQUENCER, env -> new DrillVoter(env, List.of(args[2].split(","))));
        LoggerFactory.getLogger(DrillVoter.class).info("Started"); // As a node does. The first line takes 50 ms.
        var orders = new Scanner(System.in, StandardCharsets.UTF_8);
        while (orders.hasNext()) {
            String order = orders.next();
            voter.env.execute(() -> voter.obey(order));
        }
    }

    private DrillVoter(Env env, List<String> seeds) {
        this.env = env;
        this.seeds = seeds;
        var network = new ForwardingEnv(env) {
            @Override
            public void send(Address to, Envelope message, Traffic traffic) {
                if (!mute) {
                    messages++;
                    super.send(to, message, traffic);
                }
            }
        };
        consensus = new RaftConsensus(network, new RaftConsensus.Setup(seeds, true, false), this);
        env.execute(this::found);
    }

    private void found() {
        if (consensus.log() == Consensus.Log.BLANK) {
            consensus.onMessage(
                    "operator", ConsensusMessage.newBuilder().setFound(true).build());
            env.schedule(TimeUnit.MILLISECONDS.toNanos(50), this::found);
        }
    }

    private void obey(String order) {
        deaf |= order.equals("deaf") || order.equals("cut-off");
        mute |= order.equals("mute") || order.equals("cut-off");
        if (order.equals("hand-over")) {
            consensus.handOver(seeds.get((seeds.indexOf(env.self().node()) + 1) % seeds.size()));
        } else if (order.equals("usage")) {
            var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
            long cpuMicros = threads.getCurrentThreadCpuTime() / 1_000;
            long bytes = threads.getCurrentThreadAllocatedBytes();
            System.out.printf("usage %d %d %d %d %d%n", entries, cpuMicros, bytes, turns, messages);
        }
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        if (!deaf) {
            consensus.onMessage(from.node(), message.getConsensus());
        }
    }

    @Override
    public void onIdle() {
        turns++;
    }

    @Override
    public void apply(ByteString entry, boolean ofThisTerm) {
        entries++;
        if (spell % 2 == 1) {
            long now = env.nanos();
            System.out.println(String.join(" ", "commit", Long.toString(now), Long.toString(now - proposedNanos)));
            int own = spell;
            env.schedule(proposedNanos + PERIOD_NANOS - now, () -> propose(own));
        }
    }

    @Override
    public void onLeading(boolean leading) {
        spell++;
        if (leading) {
            propose(spell);
        }
    }

    private void propose(int inSpell) {
        if (inSpell == spell) {
            proposedNanos = env.nanos();
            consensus.propose(ENTRY);
        }
    }

    @Override
    public ByteString image() {
        return ENTRY;
    }

    @Override
    public void restore(ByteString image) {}
}

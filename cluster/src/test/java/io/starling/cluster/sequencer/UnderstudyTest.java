package io.starling.cluster.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.StateImage;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnderstudyTest {
    @Test
    void aRehearsalGoesAsFarAsEveryGatewaysCutAndSendsNothing() throws Exception {
        var world = new World(1);
        List<Envelope> sent = new ArrayList<>();
        world.network().tap((from, to, message) -> {
            sent.add(message);
            return message;
        });
        List<Env> envs = new ArrayList<>();
        world.node("n0").boot().<Actor>spawn(Address.SEQUENCER, env -> {
            envs.add(env);
            return (from, message) -> {};
        });
        var image = StateImage.newBuilder().setVersion(1);
        Reconfiguration.Builder all = image.getEntryBuilder().setNumber(1).getReconfigurationBuilder();
        for (int node = 0; node < 40; node++) {
            all.addJoinedBuilder()
                    .setHosts(1)
                    .setApi(node < 3 ? "api" + node : "")
                    .getPeerBuilder()
                    .setNode("n" + node)
                    .setIncarnation(1);
        }
        List<String> voters = List.of("n0", "n1", "n2");
        var stage = new Understudy.Stage(envs.get(0), voters);
        var settings = new NodeSettings("n0", voters, "", "", "", 1, EnumSet.allOf(NodeSettings.Role.class), 0);

        Understudy.rehearse(image.build(), stage, settings, new Sequencer.Past("n1", false, null));
        world.runFor(World.millis(1_000));

        int cuts = 0;
        for (var bytes : stage.sent) {
            cuts += Envelope.parseFrom(bytes).getSequencer().getLead().hasCut() ? 1 : 0;
        }
        assertThat(cuts).isEqualTo(3);
        assertThat(sent).isEmpty();
    }
}

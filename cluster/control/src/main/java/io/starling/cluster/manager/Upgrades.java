package io.starling.cluster.manager;

import io.starling.cluster.env.Level;
import io.starling.cluster.manager.members.Roll;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.Absence;
import io.starling.cluster.wire.Loss;
import io.starling.cluster.wire.NodeRecord;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Raises the cluster's level when an operator asks, and only while every node knows the new one. */
final class Upgrades {
    private final Configuration configuration;
    private final Roll roll;
    private final Level own;
    private int asked;

    Upgrades(Configuration configuration, Roll roll, Level own) {
        this.configuration = configuration;
        this.roll = roll;
        this.own = own;
    }

    /** Returns whether the level is yet to be committed, and the next change will try. */
    boolean ask(int level) {
        boolean due = level > configuration.level() && obstacle(level).isEmpty();
        asked = due ? level : asked;
        return due;
    }

    boolean isUncommitted() {
        return own.newest() > configuration.level();
    }

    /** Why the cluster cannot go to the next level now. */
    Optional<String> obstacle() {
        return obstacle(configuration.level() + 1);
    }

    /**
     * The level that the next change should commit by itself, if any. The leader's own is ahead of the configuration in a
     * cluster that migrates from an outdated level.
     */
    OptionalInt plan(long nowNanos) {
        int level = asked > configuration.level() && obstacle(asked).isEmpty() ? asked : own.current();
        asked = 0;
        if (configuration.cluster() == 0) {
            level = roll.answering(nowNanos).stream()
                    .mapToInt(founder -> founder.node().getNewestLevel())
                    .reduce(own.newest(), Math::min);
        }
        return level > configuration.level() ? OptionalInt.of(level) : OptionalInt.empty();
    }

    /** A node that is not heard from may be starting on the earlier release. */
    private Optional<String> obstacle(int level) {
        for (NodeRecord member : configuration.members()) {
            String name = Configuration.name(member);
            if (member.getNewestLevel() < level) {
                return Optional.of(
                        "%s runs release %s, which does not know level %d".formatted(name, member.getRelease(), level));
            } else if (member.getHealth() == NodeRecord.Health.SILENT
                    || member.getDrain() == NodeRecord.Drain.BRIEF
                    || roll.of(member).isEmpty()) {
                return Optional.of(name + " is restarting, or does not answer");
            }
        }
        return Stream.concat(
                        configuration.absences().stream().map(Absence::getNode),
                        configuration.losses().stream().map(Loss::getNode))
                .filter(node -> node.getDrain() != NodeRecord.Drain.FULL)
                .map(Configuration::name)
                .filter(name -> configuration.member(name) == null)
                .findFirst()
                .map(name -> name + " is absent, and has not been retired with `starling drain`");
    }
}

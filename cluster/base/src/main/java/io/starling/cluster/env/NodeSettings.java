package io.starling.cluster.env;

import java.util.List;
import java.util.Set;

/**
 * What an operator says about one node.
 *
 * @param name the host and port at which other nodes reach it
 * @param seeds names of nodes to ask first. They are a new cluster's first voters.
 * @param api the host and port of its public interface, or empty if it is no gateway
 * @param machine nodes with the same value fail together
 * @param hosts how many threads own regions
 * @param roles the roles that the cluster may give it
 * @param clusterId the only cluster that it may belong to, or 0 if the operator has named none
 * @param eager whether its host is never kept in reserve
 */
public record NodeSettings(
        String name,
        List<String> seeds,
        String api,
        String machine,
        String zone,
        int hosts,
        Set<Role> roles,
        long clusterId,
        Retention events,
        boolean eager) {
    public NodeSettings(
            String name, List<String> seeds, String api, String machine, String zone, int hosts, Set<Role> roles) {
        this(name, seeds, api, machine, zone, hosts, roles, 0, Retention.DEFAULT, false);
    }

    public enum Role {
        VOTER,
        LEDGER,
        REGIONS
    }

    public boolean gateway() {
        return !api.isEmpty();
    }

    /** The region hosts that it really runs. */
    public int regionHosts() {
        return roles.contains(Role.REGIONS) ? hosts : 0;
    }
}

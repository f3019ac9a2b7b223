package io.starling.cluster.placement;

import io.starling.cluster.bounds.Boxes;
import io.starling.cluster.wire.Peer;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionRecord;
import io.starling.cluster.wire.RegionReport;
import io.starling.model.Invariant;
import io.starling.model.geo.Box;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The hosts and the map as this round has left them so far, and the edits that lead there. */
final class Draft {
    /** The new and the old map of what is being redrawn may have a box in common. */
    private record TileKey(Box box, String path, boolean incoming) {}

    private record Since(Region.Phase phase, boolean active, long nanos, float loadedShare, long loadedNanos) {}

    final List<Worker> workers = new ArrayList<>();

    /** By path, the boxes of the map as it will be. They tile the globe. */
    final NavigableMap<String, Tile> tiles = new TreeMap<>();

    /** By the path of what is being redrawn, the boxes that serve meanwhile. */
    final Map<String, List<Tile>> outgoing = new TreeMap<>();

    /** The boxes that have only retiring copies. */
    final List<Tile> bygone = new ArrayList<>();

    private final Map<Long, RegionRecord> written = new TreeMap<>();
    private final Set<Long> dropped = new TreeSet<>();
    private Map<Peer, Worker> byId = new HashMap<>();
    private Map<Box, Cost> costs = new HashMap<>();
    private Long2ObjectMap<Since> since = new Long2ObjectOpenHashMap<>();
    private long lastStored;
    private long lastRegion;

    void begin(Collection<RegionRecord> regions, long lastRegion, List<Host> hosts, long nowNanos) {
        lastStored = lastRegion;
        this.lastRegion = lastRegion;
        written.clear();
        dropped.clear();
        Set<Peer> known = byId.keySet();
        listWorkers(hosts, nowNanos);
        arrange(gather(regions, nowNanos));
        workers.forEach(worker -> worker.inReserve &= worker.copies.isEmpty() || known.contains(worker.host.process()));
    }

    /** The boxes under the path, in the order of the tree. */
    Collection<Tile> under(String path) {
        return tiles.subMap(path, path + "2").values();
    }

    /** Those of the present map and of the future one. */
    List<Tile> allTiles() {
        List<Tile> all = new ArrayList<>(tiles.values());
        outgoing.values().forEach(all::addAll);
        return all;
    }

    Tile addTile(Box box, String path, Cost cost) {
        Tile tile = new Tile(box, path, cost);
        costs.put(box, cost);
        tiles.put(path, tile);
        return tile;
    }

    Copy add(Tile tile, Worker worker, int share) {
        RegionRecord.Builder record = RegionRecord.newBuilder()
                .setPath(tile.path)
                .setRegion(Region.newBuilder()
                        .setId(++lastRegion)
                        .setBounds(Boxes.toWire(tile.box))
                        .setOwner(worker.host.process())
                        .setShare(share));
        if (tile.redraws != null) {
            record.setRedraws(tile.redraws);
        }
        Copy copy = new Copy(tile, record.build(), worker, null);
        written.put(lastRegion, copy.record);
        tile.copies.add(copy);
        worker.copies.add(copy);
        worker.inReserve = false;
        tile.reweigh();
        return copy;
    }

    /** Starts a copy that will be spare for a moment, and then take the other's share and place. */
    Copy move(Copy from, Worker to) {
        Copy next = add(from.tile, to, 0);
        edit(next, record -> record.setSucceeds(from.id()));
        from.successor = next;
        next.forerunner = from;
        from.tile.reweigh();
        return next;
    }

    void setShare(Copy copy, int share) {
        editRegion(copy, region -> region.setShare(share));
        copy.tile.reweigh();
    }

    void setSample(Copy copy, int places) {
        editRegion(copy, region -> region.setSample(places));
    }

    void serve(Copy copy) {
        editRegion(copy, region -> region.setPhase(Region.Phase.SERVING));
        copy.seconds = 0;
    }

    /** Lets the box serve as soon as it has a ready copy, whatever its neighbours do. */
    void release(Tile tile) {
        tile.redraws = null;
        tile.copies.forEach(copy -> edit(copy, RegionRecord.Builder::clearRedraws));
    }

    /** Ends a copy: once its queries have left, if it may have any. */
    void end(Copy copy) {
        detach(copy);
        if (copy.serves() && !copy.isLost()) {
            editRegion(copy, region -> region.setPhase(Region.Phase.RETIRING).clearSample());
            copy.seconds = 0;
            copy.tile.retiring.add(copy);
        } else {
            drop(copy.id());
        }
    }

    void drop(long region) {
        written.remove(region);
        if (region <= lastStored) {
            dropped.add(region);
        }
    }

    Reconfiguration edits() {
        Reconfiguration.Builder edits =
                Reconfiguration.newBuilder().addAllRegions(written.values()).addAllDroppedRegions(dropped);
        return (lastRegion == lastStored ? edits : edits.setLastRegion(lastRegion)).build();
    }

    /** A round must leave a map from which the next one, or another leader, can go on. */
    void check() {
        if (written.isEmpty() && dropped.isEmpty()) {
            return;
        }
        long places = 0;
        String previous = null;
        for (Tile tile : tiles.values()) {
            Invariant.check(!tile.copies.isEmpty(), "Box %s has no region", tile.box);
            Invariant.check(previous == null || !tile.path.startsWith(previous), "Box %s is in another", tile.box);
            previous = tile.path;
            places += places(tile.box);
        }
        Invariant.check(places == places(Box.GLOBE), "The %d boxes do not tile the globe", tiles.size());
    }

    private static long places(Box box) {
        return ((long) box.east() - box.west() + 1) * ((long) box.north() - box.south() + 1);
    }

    private void detach(Copy copy) {
        copy.tile.copies.remove(copy);
        if (copy.worker != null) {
            copy.worker.copies.remove(copy);
            copy.worker.load -= copy.load;
        }
        if (copy.forerunner != null) {
            copy.forerunner.successor = null;
        }
        Copy next = copy.successor;
        if (next != null) {
            next.forerunner = null;
            edit(next, RegionRecord.Builder::clearSucceeds);
            editRegion(next, region -> region.setShare(copy.share()));
        }
        copy.tile.reweigh();
    }

    private void editRegion(Copy copy, UnaryOperator<Region.Builder> change) {
        edit(copy, record -> record.setRegion(change.apply(record.getRegion().toBuilder())));
    }

    private void edit(Copy copy, UnaryOperator<RegionRecord.Builder> change) {
        RegionRecord changed = change.apply(copy.record.toBuilder()).build();
        if (!changed.equals(copy.record)) {
            copy.record = changed;
            written.put(copy.id(), changed);
        }
    }

    private void listWorkers(List<Host> hosts, long nowNanos) {
        Map<Peer, Worker> before = byId;
        Map<String, Integer> machines = new HashMap<>();
        Map<String, Integer> zones = new HashMap<>();
        byId = new HashMap<>();
        workers.clear();
        for (Host host : hosts) {
            Peer id = host.process();
            Worker worker = before.containsKey(id) ? before.get(id) : new Worker(host, nowNanos);
            worker.host = host;
            worker.number = workers.size();
            worker.machine = machines.computeIfAbsent(host.machine(), name -> machines.size());
            worker.zone = zones.computeIfAbsent(host.zone(), name -> zones.size());
            worker.copies.clear();
            worker.load = 0;
            byId.put(id, worker);
            workers.add(worker);
        }
    }

    private Collection<Tile> gather(Collection<RegionRecord> regions, long nowNanos) {
        Map<Box, Cost> costsBefore = costs;
        Long2ObjectMap<Since> sinceBefore = since;
        costs = new HashMap<>();
        since = new Long2ObjectOpenHashMap<>(regions.size());
        Map<TileKey, Tile> gathered = new LinkedHashMap<>();
        for (RegionRecord record : regions) {
            Region region = record.getRegion();
            if (region.getPhase() == Region.Phase.BUILDING && record.getReplacesCount() > 0) {
                drop(region.getId()); // A change that 0.3.0 had begun. What it was to replace is still there.
                continue;
            }
            Tile tile = gathered.computeIfAbsent(
                    new TileKey(Boxes.of(region.getBounds()), record.getPath(), record.hasRedraws()), key -> {
                        Cost cost = costs.computeIfAbsent(key.box, box -> costsBefore.getOrDefault(box, new Cost()));
                        return new Tile(key.box, key.path, cost);
                    });
            tile.redraws = record.hasRedraws() ? record.getRedraws() : null;
            Worker worker = byId.get(region.getOwner());
            Copy copy = new Copy(tile, record, worker, reportOf(region.getId(), worker));
            time(copy, sinceBefore.get(region.getId()), nowNanos);
            if (region.getPhase() == Region.Phase.RETIRING) {
                tile.retiring.add(copy);
            } else {
                tile.copies.add(copy);
                if (worker != null) {
                    worker.copies.add(copy);
                }
            }
        }
        return gathered.values();
    }

    private void time(Copy copy, @Nullable Since before, long nowNanos) {
        Region.Phase phase = copy.record.getRegion().getPhase();
        boolean active = copy.share() > 0;
        float loaded = copy.report == null ? 0 : copy.report.getLoadedShare();
        Since now = before != null && before.phase == phase && before.active == active
                ? new Since(
                        phase,
                        active,
                        before.nanos,
                        loaded,
                        loaded == before.loadedShare ? before.loadedNanos : nowNanos)
                : new Since(phase, active, nowNanos, loaded, nowNanos);
        since.put(copy.id(), now);
        copy.seconds = (nowNanos - now.nanos) / 1e9;
        copy.stuckSeconds = (nowNanos - now.loadedNanos) / 1e9;
    }

    private static @Nullable RegionReport reportOf(long region, @Nullable Worker worker) {
        if (worker != null && worker.host.report() != null) {
            for (RegionReport report : worker.host.report().getRegionsList()) {
                if (report.getId() == region) {
                    return report;
                }
            }
        }
        return null;
    }

    private void arrange(Collection<Tile> gathered) {
        tiles.clear();
        outgoing.clear();
        bygone.clear();
        List<Tile> incoming = new ArrayList<>();
        for (Tile tile : gathered) {
            linkMoves(tile);
            if (tile.copies.isEmpty()) {
                bygone.add(tile);
            } else if (tile.redraws != null) {
                incoming.add(tile);
                outgoing.put(tile.redraws, List.of());
            } else {
                Invariant.check(tiles.put(tile.path, tile) == null, "Two boxes have the path '%s'", tile.path);
            }
        }
        outgoing.replaceAll((path, none) -> takeOut(path));
        incoming.forEach(tile -> tiles.put(tile.path, tile));
    }

    /** Takes the boxes under the path out of the future map. */
    List<Tile> takeOut(String path) {
        List<Tile> old = List.copyOf(under(path));
        under(path).clear();
        for (Tile tile : old) {
            tile.outgoing = true;
            tile.reweigh();
        }
        return old;
    }

    private static void linkMoves(Tile tile) {
        for (Copy next : tile.copies) {
            for (int i = 0; next.record.getSucceeds() != 0 && i < tile.copies.size(); i++) {
                if (tile.copies.get(i).id() == next.record.getSucceeds()) {
                    next.forerunner = tile.copies.get(i);
                    next.forerunner.successor = next;
                }
            }
        }
    }
}

package io.starling.cluster.events;

import io.starling.api.v1.EventsRequest;
import io.starling.api.v1.FenceList;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.FencesAtRequest;
import io.starling.api.v1.Forwarder;
import io.starling.api.v1.ForwarderList;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.wire.CatalogAsk;
import io.starling.cluster.wire.CatalogResult;
import io.starling.cluster.wire.CommonRow;
import io.starling.cluster.wire.ForwarderCursor;
import io.starling.cluster.writes.CommonRows;
import io.starling.model.BadInput;
import io.starling.model.FenceRules;
import io.starling.model.SpacePrefix;
import io.starling.model.geo.Degrees;
import io.starling.model.geo.Place;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Checks what callers ask of fences, on their own threads, and hands it to the gateway's two actors. */
public final class FenceGateway implements FencePort {
    private final CommonRows log;
    private final FenceReads reads;

    private final int space;

    /** Its callers reach only the space with this number. */
    public FenceGateway(CommonRows log, FenceReads reads, int space) {
        this.space = space;
        this.log = log;
        this.reads = reads;
    }

    @Override
    public void change(List<FenceOp> ops, long seen, Consumer<List<FenceResult>> reply) {
        var results = new FenceResult[ops.size()];
        List<CommonRow> rows = new ArrayList<>();
        var places = new IntArrayList();
        for (int i = 0; i < ops.size(); i++) {
            try {
                rows.add(row(ops.get(i), seen));
                places.add(i);
            } catch (BadInput bad) {
                results[i] = FenceRules.invalid(bad.getMessage());
            }
        }
        if (rows.isEmpty()) {
            reply.accept(Arrays.asList(results));
            return;
        }
        int[] awaited = {rows.size()};
        log.offer(rows, (result, row) -> {
            results[places.getInt(row)] = result;
            if (--awaited[0] == 0) {
                reply.accept(Arrays.asList(results));
            }
        });
    }

    @Override
    public void list(String after, String only, Reply<Page> reply) {
        if (!only.isEmpty()) {
            FenceRules.checkName("fence", only);
        }
        read(
                CatalogAsk.newBuilder().setAfter(after).setOnly(only.isEmpty() ? "" : own(only)),
                reply,
                result -> new Page(shown(result).build(), result.getMore()));
    }

    @Override
    public void listAt(FencesAtRequest request, Reply<Page> reply) {
        FenceRules.check(request);
        long place = Place.of(Degrees.toE7(request.getLon()), Degrees.toE7(request.getLat()));
        read(
                CatalogAsk.newBuilder().setAfter(request.getAfter()).setPlace(place),
                reply,
                result -> new Page(shown(result).setMore(result.getMore()).build(), result.getMore()));
    }

    private static FenceList.Builder shown(CatalogResult result) {
        return FenceList.newBuilder()
                .setSnapshot(result.getSnapshot())
                .addAllFences(
                        result.getFencesList().stream().map(SpacePrefix::plain).toList());
    }

    @Override
    public void members(String fence, Reply<Optional<Visitors>> reply) {
        FenceRules.checkName("fence", fence);
        reads.start(new MembersRead(reads, own(fence), reply));
    }

    @Override
    public Events events(EventsRequest request) {
        FenceRules.checkName("channel", request.getChannel());
        var reader = new EventReader(
                reads, request.toBuilder().setChannel(own(request.getChannel())).build());
        reads.start(reader);
        return reader;
    }

    @Override
    public void save(Forwarder forwarder, Consumer<FenceResult> reply) {
        FenceRules.check(forwarder);
        long seen = forwarder.getSeen();
        if (seen != 0
                && seen
                        < reads.timeline
                                .spaces
                                .numbered(space)
                                .map(Account::made)
                                .orElse(0L)) {
            throw new BadInput("the space has been made since this call began; read its forwarders again");
        }
        Position position = Position.endOf(0);
        long excusedThrough = 0;
        if (!forwarder.getCursor().isEmpty()) {
            Cursors.Parsed cursor = Cursors.parse(forwarder.getCursor(), own(forwarder.getChannel()));
            // A node that knows no cluster yet refuses the row.
            cursor.foreignTo(reads.cluster == 0 ? cursor.cluster() : reads.cluster)
                    .ifPresent(why -> {
                        throw new BadInput(why);
                    });
            position = cursor.position();
            excusedThrough = cursor.excusedThrough();
        }
        var stored = ForwarderCursor.newBuilder()
                .setName(own(forwarder.getName()))
                .setChannel(own(forwarder.getChannel()))
                .setVersion(forwarder.getVersion())
                .setRetired(forwarder.getRetired())
                .setSnapshot(position.snapshot())
                .setShard(position.shard())
                .setOrdinal(position.ordinal())
                .setExcusedThrough(excusedThrough);
        log.offer(
                List.of(CommonRow.newBuilder()
                        .setForwarder(stored)
                        .setForwarderSeen(seen)
                        .build()),
                (result, row) -> reply.accept(result));
    }

    @Override
    public void forwarders(Reply<ForwarderList> reply) {
        read(
                CatalogAsk.newBuilder().setForwarders(true),
                reply,
                result -> ForwarderList.newBuilder()
                        .setTakesSeen(true)
                        .setSnapshot(result.getSnapshot())
                        .addAllForwarders(result.getForwardersList().stream()
                                .map(this::shown)
                                .toList())
                        .build());
    }

    private Forwarder shown(ForwarderCursor stored) {
        var position = new Position(stored.getSnapshot(), stored.getShard(), stored.getOrdinal());
        return Forwarder.newBuilder()
                .setName(SpacePrefix.plain(stored.getName()))
                .setChannel(SpacePrefix.plain(stored.getChannel()))
                .setVersion(stored.getVersion())
                .setRetired(stored.getRetired())
                .setCursor(
                        position.snapshot() == 0 && stored.getExcusedThrough() == 0
                                ? ""
                                : new Cursors(reads.cluster, stored.getChannel(), stored.getExcusedThrough())
                                        .text(position))
                .build();
    }

    private String own(String name) {
        return SpacePrefix.name(space, name);
    }

    private CommonRow row(FenceOp op, long seen) {
        FenceRules.check(op);
        var row = CommonRow.newBuilder();
        if (op.hasPut() && !op.hasRestore()) {
            row.setPutSeen(seen);
        }
        String name = own(FenceRules.name(op));
        if (op.hasRestore()) {
            row.setRestore(op.getRestore());
        }
        if (op.hasPut()) {
            row.setPut(op.getPut().toBuilder()
                    .setName(name)
                    .setChannel(own(op.getPut().getChannel())));
        } else if (op.hasGraves()) {
            row.getGravesBuilder().setSpace(space).setGraves(op.getGraves());
        } else {
            row.setDelete(op.getDelete().toBuilder().setName(name));
        }
        return row.build();
    }

    private <T> void read(CatalogAsk.Builder ask, Reply<T> reply, Function<CatalogResult, T> answer) {
        reads.start(new CatalogRead<>(reads, ask.setSpace(space), reply, answer));
    }
}

package io.starling.cluster.spaces;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.starling.cluster.env.Env;
import io.starling.cluster.env.Timer;
import io.starling.cluster.wire.FillingTurn;
import io.starling.cluster.wire.SpaceMessage;
import io.starling.cluster.wire.View;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps gateways from each giving away the same {@link IdPlaces}. All may hold a small share of a space's free places at any
 * time. To hold more they take turns, and a turn lasts until its rows have been counted.
 */
public final class FillingTurns {
    /** The shares of all gateways together are this part of the free places. */
    private static final int SHARED_PART = 10;

    /** For so long after it has come, a turn takes further rows. */
    private static final long OPEN_NANOS = MILLISECONDS.toNanos(10);

    private static final long REPEAT_NANOS = Broker.SILENCE_NANOS / 10;

    private final Env env;
    private final SpaceMail mail;
    private final Timer timer;
    private final Map<Account, Turn> turns = new LinkedHashMap<>();
    private int gateways;
    private long lastToken;

    private static final class Turn {
        final FillingTurn request;
        long askedNanos;
        boolean hasCome;
        long cameNanos;
        boolean wantsAnother;

        Turn(FillingTurn request) {
            this.request = request;
        }
    }

    FillingTurns(Env env, SpaceMail mail) {
        this.env = env;
        this.mail = mail;
        timer = new Timer(env, this::review);
        lastToken = env.incarnation();
    }

    /** Whether it would be beyond its share with so many more places. */
    public boolean needsTurn(Account account, int places) {
        long free = account.maxIds() - account.ids.total();
        return free > 0
                && gateways > 1
                && mail.hasBroker()
                && (account.ids.held() + places) * SHARED_PART * gateways > free;
    }

    /** Whether the space's turn is open now. If not, it asks for one. */
    public boolean tryTurn(Account account) {
        Turn turn = turns.computeIfAbsent(account, this::begin);
        boolean open = turn.hasCome && !isClosed(turn);
        turn.wantsAnother |= turn.hasCome && !open;
        return open;
    }

    void onView(View view) {
        gateways = view.getGatewaysCount();
    }

    void onTurn(FillingTurn given) {
        turns.forEach((account, turn) -> {
            if (!turn.hasCome && turn.request.getToken() == given.getToken()) {
                account.ids.onCounted(given.getCounts());
                turn.hasCome = true;
                turn.cameNanos = env.nanos();
            }
        });
    }

    private Turn begin(Account account) {
        var turn = new Turn(FillingTurn.newBuilder()
                .setSpace(account.number)
                .setToken(++lastToken)
                .build());
        ask(turn);
        timer.setBy(env.nanos() + OPEN_NANOS);
        return turn;
    }

    private void ask(Turn turn) {
        turn.askedNanos = env.nanos();
        mail.toBroker(SpaceMessage.newBuilder().setTurn(turn.request));
    }

    private boolean isClosed(Turn turn) {
        return turn.hasCome && env.nanos() - turn.cameNanos >= OPEN_NANOS;
    }

    private void review() {
        List.copyOf(turns.keySet()).forEach(account -> turns.computeIfPresent(account, this::next));
        if (!turns.isEmpty()) {
            timer.setBy(env.nanos() + OPEN_NANOS / 2);
        }
    }

    private @Nullable Turn next(Account account, Turn turn) {
        if (isClosed(turn) && !needsTurn(account, 0)) {
            mail.toBroker(SpaceMessage.newBuilder()
                    .setTurn(turn.request.toBuilder().setOver(true).setCounts(account.ids.counts())));
            return turn.wantsAnother ? begin(account) : null;
        } else if (env.nanos() - turn.askedNanos >= REPEAT_NANOS) {
            ask(turn);
        }
        return turn;
    }
}

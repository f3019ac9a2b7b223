package io.starling.cluster.scopes;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Query;
import io.starling.api.v1.WatchList;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.QueryPort;
import io.starling.cluster.port.Reply;
import io.starling.cluster.port.Unready;
import io.starling.cluster.queries.QueryActors;
import io.starling.model.BadInput;
import io.starling.model.Centres;
import io.starling.model.Limits;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Answers one-shot queries with {@code of}. It guesses that each centre is where it last was, and asks for the results and
 * the centres at one snapshot. If a centre has moved too far for its {@link Guess}, all are asked again.
 */
final class CentredQueries implements QueryPort {
    private static final int MOST_TRIES = 8;

    /** Queries and answers of this size together are prepared and measured within a slice of an actor's time. */
    private static final int LIGHT_BYTES = 16 << 10;

    private final class Call implements Reply<List<Answers>> {
        private final List<Query> queries;
        private final Reply<List<Answers>> reply;

        /** By the index of the query. */
        private final Map<Integer, Guess> guesses = new TreeMap<>();

        private final long queryBytes;
        private int tries;

        Call(List<Query> queries, Reply<List<Answers>> reply) {
            this.queries = queries;
            this.reply = reply;
            queryBytes = queries.stream().mapToLong(Query::getSerializedSize).sum();
            for (int i = 0; i < queries.size(); i++) {
                if (Centres.isIn(queries.get(i))) {
                    guesses.put(i, new Guess(queries.get(i)));
                }
            }
            if (guesses.size() > Limits.CENTRED_QUERIES_IN_BATCH) {
                throw BadInput.of(
                        "the batch has %d queries with of, over the limit of %d",
                        guesses.size(), Limits.CENTRED_QUERIES_IN_BATCH);
            }
        }

        /** The centres come first. The first try asks for no more. */
        void ask() {
            List<Query> asked = new ArrayList<>();
            guesses.values().forEach(guess -> asked.add(guess.forCentre));
            for (int i = 0; tries > 0 && i < queries.size(); i++) {
                Guess guess = guesses.get(i);
                asked.add(guess == null ? queries.get(i) : guess.forMembers());
            }
            regions.queryAll(asked, this);
        }

        @Override
        public void done(List<Answers> answers) {
            long answerBytes = answers.stream().mapToLong(Answers::heldBytes).sum();
            if (queryBytes + answerBytes <= LIGHT_BYTES) {
                judge(answers);
            } else {
                actors.runAside(answerBytes, () -> {
                    if (!isAbandoned()) {
                        judge(answers);
                    }
                });
            }
        }

        private void judge(List<Answers> answers) {
            List<Answer> centres =
                    answers.stream().limit(guesses.size()).map(Answers::decoded).toList();
            List<Answers> results = new ArrayList<>(answers.subList(guesses.size(), answers.size()));
            if (tries > 0 && correct(centres, results)) {
                reply.done(results);
            } else if (++tries > MOST_TRIES) {
                reply.unavailable("A query's centre moved too far each time that it was tried. Try again.");
            } else {
                learn(centres);
                ask();
            }
        }

        private boolean correct(List<Answer> centres, List<Answers> results) {
            Iterator<Answer> centre = centres.iterator();
            for (Map.Entry<Integer, Guess> each : guesses.entrySet()) {
                Optional<Answers> exact = each.getValue().correct(centre.next(), results.get(each.getKey()));
                if (exact.isEmpty()) {
                    return false;
                }
                results.set(each.getKey(), exact.get());
            }
            return true;
        }

        /** Another centre may be the next to move, so all get the same leeway. */
        private void learn(List<Answer> centres) {
            Iterator<Answer> centre = centres.iterator();
            double meters = 0;
            for (Guess guess : guesses.values()) {
                meters = Math.max(meters, guess.moveTo(centre.next()));
            }
            for (Guess guess : guesses.values()) {
                guess.widen(tries - 1, meters);
            }
        }

        @Override
        public void unavailable(String reason) {
            reply.unavailable(reason);
        }

        @Override
        public boolean isAbandoned() {
            return reply.isAbandoned();
        }

        @Override
        public boolean isShownIds() {
            return reply.isShownIds();
        }
    }

    private final QueryPort regions;
    private final QueryActors actors;

    CentredQueries(QueryPort regions, QueryActors actors) {
        this.actors = actors;
        this.regions = regions;
    }

    @Override
    public void check(Query query) {
        regions.check(query);
    }

    @Override
    public void query(Query query, Reply<Answers> reply) {
        if (Centres.isIn(query)) {
            queryAll(List.of(query), reply.after(answers -> answers.get(0)));
        } else {
            regions.query(query, reply);
        }
    }

    @Override
    public void queryAll(List<Query> queries, Reply<List<Answers>> reply) {
        if (queries.stream().anyMatch(Centres::isIn)) {
            queries.forEach(regions::check); // Later tries have no caller to throw to.
            new Call(queries, reply).ask();
        } else {
            regions.queryAll(queries, reply);
        }
    }

    @Override
    public Stream open(Subscriber subscriber) {
        return regions.open(subscriber);
    }

    @Override
    public void listWatches(int limit, Reply<WatchList> reply) {
        regions.listWatches(limit, reply);
    }

    @Override
    public void endWatch(String id, Reply<Boolean> reply) {
        regions.endWatch(id, reply);
    }

    @Override
    public Optional<Unready> unready() {
        return regions.unready();
    }
}

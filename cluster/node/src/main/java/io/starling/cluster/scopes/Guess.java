package io.starling.cluster.scopes;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.starling.api.Members;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Center;
import io.starling.api.v1.IdList;
import io.starling.api.v1.Member;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Encodings;
import io.starling.model.Centres;
import io.starling.model.Limits;
import io.starling.model.geo.Sphere;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * One query with {@code of}, asked around the place where its centre last was. If the centre has since moved by d, an answer
 * that has all matches within r of that place has all within r - d of the centre. So one that reaches farther than it must
 * can be measured anew.
 */
final class Guess {
    /** Distances are right to a millimetre. */
    private static final double SLACK_METERS = 0.01;

    private static final int FIRST_SPARE_MEMBERS = 16;

    final Query forCentre;
    private final Query query;

    /** Its radius, or how far a nearest query's members may be. */
    private final double mostMeters;

    private Center place = Centres.ABSENT;
    private double spareMeters;
    private int spareMembers;

    Guess(Query query) {
        this.query = query;
        forCentre = Query.newBuilder()
                .setIds(IdList.newBuilder().addValues(Centres.idOf(query)))
                .build();
        Nearest nearest = query.getNearest();
        mostMeters = query.hasCircle()
                ? query.getCircle().getMeters()
                : nearest.hasMaxMeters() ? nearest.getMaxMeters() : Double.POSITIVE_INFINITY;
    }

    /** Takes the answer to {@link #forCentre}, and returns how far it was off. */
    double moveTo(Answer sighting) {
        Center before = place;
        place = centreOf(sighting);
        return before.getAbsent() || place.getAbsent() ? 0 : metersBetween(before, place);
    }

    /** Takes how often the call's guesses have failed, and the longest move of the last time. */
    void widen(int failures, double meters) {
        if (failures > 0) {
            spareMeters = Math.max(spareMeters, 2 * meters + 2 * SLACK_METERS);
            spareMembers = Math.min(Limits.K - query.getNearest().getK(), FIRST_SPARE_MEMBERS << (2 * failures - 2));
        }
    }

    Query forMembers() {
        if (place.getAbsent()) {
            return forCentre;
        }
        Query.Builder fixed = Centres.at(query, place);
        if (query.hasCircle()) {
            fixed.setCount(query.getCount() && spareMeters == 0)
                    .getCircleBuilder()
                    .setMeters(mostMeters + spareMeters);
        } else {
            fixed.getNearestBuilder().setK(query.getNearest().getK() + spareMembers);
            if (Double.isFinite(mostMeters)) {
                fixed.getNearestBuilder().setMaxMeters(mostMeters + spareMeters);
            }
        }
        return fixed.build();
    }

    /** Takes the answers to both its queries, which are of one snapshot. Returns the caller's, if they settle it. */
    Optional<Answers> correct(Answer sighting, Answers found) {
        Center centre = centreOf(sighting);
        Answer.Builder head = sighting.toBuilder().clearMembers().setCenter(centre);
        if (centre.getAbsent()) {
            return Optional.of(single(found, () -> (query.getCount() ? head.setCount(0) : head).build()));
        } else if (place.getAbsent()) {
            return Optional.empty();
        }
        boolean stayed = centre.getLonE7() == place.getLonE7() && centre.getLatE7() == place.getLatE7();
        double movedMeters = stayed ? 0 : metersBetween(place, centre) + SLACK_METERS;
        if (stayed && spareMeters == 0) {
            return Optional.of(
                    converted(found, part -> merge(head.clone(), part).build()));
        } else if (query.hasNearest()) {
            return rank(found.decoded(), head, movedMeters).map(Guess::encoded);
        } else if (movedMeters > spareMeters) {
            return Optional.empty();
        }
        return Optional.of(
                query.getCount()
                        ? single(found, () -> count(found, head))
                        : converted(found, part -> with(head, part, measure(part, centre))));
    }

    private Optional<Answer> rank(Answer found, Answer.Builder head, double movedMeters) {
        int k = query.getNearest().getK();
        List<Member> members = measure(found, head.getCenter()).stream()
                .sorted(Members.RANK)
                .limit(k)
                .toList();
        double foundMeters = found.getMembersCount() < k + spareMembers
                ? mostMeters + spareMeters
                : found.getMembers(found.getMembersCount() - 1).getMeters();
        double neededMeters =
                members.size() < k ? mostMeters : members.get(k - 1).getMeters();
        return movedMeters == 0 || neededMeters <= foundMeters - movedMeters
                ? Optional.of(with(head, found, members))
                : Optional.empty();
    }

    private Answer count(Answers found, Answer.Builder head) {
        int count = 0;
        while (found.hasNext()) {
            Answer part = Encodings.parse(Answer.parser(), found.next());
            count += measure(part, head.getCenter()).size();
            merge(head, part).clearMembers();
        }
        return head.setCount(count).build();
    }

    /** Those of a part's members that are near enough to the centre. */
    private List<Member> measure(Answer part, Center centre) {
        return part.getMembersList().stream()
                .map(member -> member.toBuilder()
                        .setMeters(Sphere.meters(
                                centre.getLonE7(), centre.getLatE7(), member.getLonE7(), member.getLatE7()))
                        .build())
                .filter(member -> member.getMeters() <= mostMeters)
                .toList();
    }

    /** It is stale if the centre's answer or the part is, and as soon. */
    private static Answer.Builder merge(Answer.Builder head, Answer part) {
        int missingMillis = Math.max(head.getMissingMs(), part.getMissingMs());
        return head.mergeFrom(part).setMissingMs(missingMillis);
    }

    private static Answer with(Answer.Builder head, Answer part, List<Member> members) {
        return merge(head.clone(), part).clearMembers().addAllMembers(members).build();
    }

    private static Center centreOf(Answer sighting) {
        return Centres.of(sighting.getMembersCount() == 0 ? null : sighting.getMembers(0));
    }

    private static double metersBetween(Center one, Center other) {
        return Sphere.meters(one.getLonE7(), one.getLatE7(), other.getLonE7(), other.getLatE7());
    }

    private static Answers converted(Answers parts, UnaryOperator<Answer> conversion) {
        return Answers.of(
                parts.heldBytes(),
                Iterators.transform(
                        parts,
                        part -> conversion
                                .apply(Encodings.parse(Answer.parser(), part))
                                .toByteString()));
    }

    /** An answer may wait long for its reader, and takes many times its bytes while it is parsed. */
    private static Answers encoded(Answer answer) {
        List<ByteString> parts = new ArrayList<>();
        Answer.Builder part = answer.toBuilder().clearMembers();
        int bytes = 0;
        for (Member member : answer.getMembersList()) {
            if (bytes >= Answers.PART_BYTES) {
                parts.add(part.build().toByteString());
                part.clearMembers();
                bytes = 0;
            }
            part.addMembers(member);
            bytes += member.getSerializedSize();
        }
        parts.add(part.build().toByteString());
        return Answers.of(parts.stream().mapToLong(ByteString::size).sum(), parts.iterator());
    }

    private static Answers single(Answers found, Supplier<Answer> answer) {
        return Answers.of(
                found.heldBytes(),
                Iterators.transform(
                        Iterators.singletonIterator(answer), lazy -> lazy.get().toByteString()));
    }
}

package io.starling.server.api.watch;

import io.starling.server.api.exchange.LineOutput;
import io.starling.server.api.json.CauseJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The {@link News} of one stream's results, in the order in which they first changed. They are used again and again. */
final class Newsroom {
    /** Lists that have held more are dropped, so that one large result does not keep its memory. */
    private static final int MOST_KEPT_MEMBERS = 64;

    /** Whether what is told now has waited too long to be fresh. */
    boolean late;

    /** The sum of their {@link News#goneBytes}. Whoever changes those adds to it. */
    long goneBytes;

    private final List<News> all = new ArrayList<>(1);
    private ResultLines lines = new ResultLines();
    private int used;

    News of(HeldResult result) {
        if (result.news == HeldResult.NO_NEWS) {
            if (used == all.size()) {
                all.add(new News());
            }
            result.news = used++;
            all.get(result.news).result = result;
            all.get(result.news).whole = false;
        }
        return all.get(result.news);
    }

    /** Nothing more is said of it. */
    void forget(HeldResult result) {
        if (result.news != HeldResult.NO_NEWS) {
            all.get(result.news).result = null;
        }
    }

    /** Tells one result now, if it is whole and has changed. */
    void tell(HeldResult result, LineOutput output) throws IOException {
        if (result.news != HeldResult.NO_NEWS && all.get(result.news).whole) {
            tell(result.news, output);
        }
    }

    /** Tells every result that is whole. */
    void tellAll(LineOutput output) throws IOException {
        int kept = 0;
        for (int i = 0; i < used; i++) {
            HeldResult result = all.get(i).result;
            if (result == null || all.get(i).whole) {
                tell(i, output);
            } else {
                Collections.swap(all, i, kept);
                result.news = kept++;
            }
        }
        used = kept;
    }

    private void tell(int index, LineOutput output) throws IOException {
        News news = all.get(index);
        HeldResult result = news.result;
        if (result != null) {
            news.cause = late && news.cause.length == 0 ? CauseJson.LATE : news.cause;
            lines.write(result, news, output);
            result.news = HeldResult.NO_NEWS;
        }
        goneBytes -= news.goneBytes;
        if (news.come.size() + news.gone.size() > MOST_KEPT_MEMBERS) {
            all.set(index, new News());
            lines = new ResultLines();
        } else {
            news.clear();
        }
    }
}

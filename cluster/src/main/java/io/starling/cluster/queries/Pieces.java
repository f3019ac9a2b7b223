package io.starling.cluster.queries;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The changes that parts have had and their subscribers have not, as ranges of the frames that they came in. Each
 * part's are a chain of numbers, so that noting one stores no reference in a long-lived part.
 */
final class Pieces {
    static final int NONE = -1;

    private static final byte[] EMPTY = new byte[0];

    private final IntArrayList free = new IntArrayList();

    /** The frames' bytes, and how many pieces lie in each. */
    private final List<byte[]> frames = new ArrayList<>();

    private final IntArrayList piecesInFrame = new IntArrayList();
    private final IntArrayList freeFrames = new IntArrayList();
    private int lastFrame = NONE;

    private int[] sources = new int[0];
    private int[] offsets = new int[0];
    private int[] lengths = new int[0];
    private int[] following = new int[0];
    private int used;

    void add(Part part, byte[] source, int offset, int length) {
        int piece = free.isEmpty() ? used++ : free.popInt();
        if (piece == offsets.length) {
            int capacity = Math.max(16, 2 * piece);
            sources = Arrays.copyOf(sources, capacity);
            offsets = Arrays.copyOf(offsets, capacity);
            lengths = Arrays.copyOf(lengths, capacity);
            following = Arrays.copyOf(following, capacity);
        }
        sources[piece] = retain(source);
        offsets[piece] = offset;
        lengths[piece] = length;
        following[piece] = NONE;
        if (part.firstPiece == NONE) {
            part.firstPiece = piece;
        } else {
            following[part.lastPiece] = piece;
        }
        part.lastPiece = piece;
        part.plan.heldPieces++;
    }

    byte[] source(int piece) {
        return frames.get(sources[piece]);
    }

    int offset(int piece) {
        return offsets[piece];
    }

    int length(int piece) {
        return lengths[piece];
    }

    /** Reads the byte before the piece, which is in its entry, to bring the piece into the cache. */
    int touch(int piece) {
        return source(piece)[offsets[piece] - 1];
    }

    int following(int piece) {
        return following[piece];
    }

    void release(Part part) {
        for (int piece = part.firstPiece; piece != NONE; piece = following[piece]) {
            if (--piecesInFrame.elements()[sources[piece]] == 0) {
                frames.set(sources[piece], EMPTY);
                freeFrames.add(sources[piece]);
                lastFrame = NONE;
            }
            free.add(piece);
            part.plan.heldPieces--;
        }
        part.firstPiece = NONE;
    }

    private int retain(byte[] frame) {
        if (lastFrame == NONE || frames.get(lastFrame) != frame) {
            if (freeFrames.isEmpty()) {
                freeFrames.add(frames.size());
                frames.add(EMPTY);
                piecesInFrame.add(0);
            }
            lastFrame = freeFrames.popInt();
            frames.set(lastFrame, frame);
        }
        piecesInFrame.elements()[lastFrame]++;
        return lastFrame;
    }
}

package io.lhstore.lab.floor;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;

/** The first peer gives a preview at once, and the final answer when one of the next two has confirmed that it leads. */
final class Oracle extends Peer {
    private record Asker(int peer, int batch, int round) {}

    private final ArrayDeque<Asker> askers = new ArrayDeque<>();
    private int round;
    private boolean roundWanted;

    Oracle(Floor.Layout layout, int me) {
        super(layout, me);
    }

    @Override
    void receive(int from, Message message, int a, int b, ByteBuf in, int at, int length) {
        switch (message) {
            case STAMP -> {
                askers.add(new Asker(from, a, round + 1));
                send(from, Message.PREVIEW, a, 0, NUMBER);
                roundWanted = true;
            }
            case CONFIRM -> send(from, Message.CONFIRMED, a, 0, NUMBER);
            case CONFIRMED -> {
                while (!askers.isEmpty() && askers.element().round <= a) {
                    Asker asker = askers.remove();
                    send(asker.peer, Message.STAMPED, asker.batch, 0, NUMBER);
                }
            }
            default -> throw new IllegalStateException("the oracle got " + message);
        }
    }

    @Override
    void endTurn() {
        if (roundWanted && connected.isDone()) {
            roundWanted = false;
            round++;
            send(1, Message.CONFIRM, round, 0, NUMBER);
            send(2, Message.CONFIRM, round, 0, NUMBER);
        }
    }
}

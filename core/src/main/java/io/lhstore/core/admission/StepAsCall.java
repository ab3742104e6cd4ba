package io.lhstore.core.admission;

import io.lhstore.core.runtime.Step;
import io.lhstore.protocol.wire.Response;

/**
 * For assertions: the call that a step would have been. The short way has guards of its own, and whatever they pass
 * must pass those for calls too. So this one fails if it is answered.
 */
public final class StepAsCall extends Claim {
    public StepAsCall(Step step) {
        super(step.toRequest().build());
    }

    @Override
    public boolean isAnswered() {
        return false;
    }

    @Override
    public void reply(Response.Builder response) {
        throw new AssertionError("the short way passed a step, but as a call it gets " + response);
    }

    @Override
    protected void resume() {
        throw new AssertionError("the short way passed a step that would have waited as a call");
    }
}

package io.lhstore.simulator.world;

import com.google.protobuf.ByteString;
import io.lhstore.core.runtime.Step;
import io.lhstore.core.runtime.StepReader;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Response;
import org.jspecify.annotations.Nullable;

/** Shows the flat records of a frame as the requests and answers that they stand for. */
public final class FlatSteps implements StepReader.Listener {
    private final Frame.Builder frame;

    private FlatSteps(Frame.Builder frame) {
        this.frame = frame;
    }

    /** A frame with malformed records, which only a test makes, is shown as it is. */
    public static Frame spelledOut(Frame frame) {
        if (frame.getStepsCount() == 0) {
            return frame;
        }
        FlatSteps spelled = new FlatSteps(frame.toBuilder().clearSteps());
        try {
            for (ByteString records : frame.getStepsList()) {
                StepReader.read(records, spelled);
            }
        } catch (StepReader.MalformedException e) {
            return frame;
        }
        return spelled.frame.build();
    }

    @Override
    public void asked(Step step) {
        frame.addRequests(step.toRequest().setForwards(1));
    }

    @Override
    public void found(long id, @Nullable ByteString value) {
        Response.Builder answer = Response.newBuilder().setId(id);
        frame.addResponses(value == null ? answer : answer.setValue(value));
    }

    @Override
    public void locked(long id, long readMark, long excusal, boolean mayLinger) {
        frame.addResponses(Response.newBuilder()
                .setId(id)
                .setTimestamp(readMark)
                .setExcusal(excusal)
                .setMayLinger(mayLinger));
    }

    @Override
    public void decided(long id, long commit) {
        frame.addResponses(Response.newBuilder().setId(id).setTimestamp(commit));
    }
}

package io.lhstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestTimerTest {
    @Test
    void aRequestThatWaitsOnPurposeIsNoLatencyAndHidesNoOther() {
        List<Request.OperationCase> timed = new ArrayList<>();
        RequestTimer timer = new RequestTimer((operation, _) -> timed.add(operation));
        Frame.Builder frame = Frame.newBuilder();
        frame.addRequestsBuilder().setId(1).getTakeWorkBuilder();
        frame.addRequestsBuilder().setId(2).getAdminBuilder();
        frame.addRequestsBuilder().setId(3).getGetBuilder();

        for (Request request : frame.getRequestsList()) {
            timer.asked(Frame.newBuilder().addRequests(request).build());
        }
        for (Request request : frame.getRequestsList()) {
            timer.answered(Frame.newBuilder()
                    .addResponses(Response.newBuilder().setId(request.getId()))
                    .build());
        }

        assertThat(timed).containsExactly(Request.OperationCase.GET);
    }
}

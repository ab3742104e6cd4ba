package io.lhstore.client.admin.survey;

import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.wire.NodeInfo;
import java.util.List;

/** The newest table, and what each of its members that answers says about itself. */
public record ClusterView(Layout layout, List<NodeInfo> nodes) {}

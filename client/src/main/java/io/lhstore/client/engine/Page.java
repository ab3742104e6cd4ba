package io.lhstore.client.engine;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.wire.Response;
import java.util.List;

/** Part of a scan, in key order. It may be empty. The next page is from {@code resume}, which is empty at the end. */
public record Page(List<Response.Entry> entries, ByteString resume) {}

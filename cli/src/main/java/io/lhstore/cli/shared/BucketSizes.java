package io.lhstore.cli.shared;

import io.lhstore.protocol.Limits;
import io.lhstore.server.Sizes;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a bucket size. Buckets never merge, so 256 for 256MiB would be a mistake that can't be undone. */
public final class BucketSizes implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        if (text.matches("\\d{1,4}")) {
            throw new TypeConversionException("'" + text + "' needs a unit: give a positive size such as 256MiB");
        }
        long bytes = new Sizes().convert(text);
        if (bytes < Limits.LEAST_BUCKET_BYTES) {
            throw new TypeConversionException("a bucket size is at least " + (Limits.LEAST_BUCKET_BYTES >> 10) + "KiB");
        }
        return bytes;
    }
}

package io.lhstore.backup.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.NullMarked;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.LifecycleRuleFilter;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

/** A bucket with versioning only hides what is deleted. This removes the versions of files that were deleted on purpose. */
@NullMarked
final class S3Versions {
    private final S3Connection connection;
    private final String url;
    private final String bucket;
    private final String place;

    private volatile boolean hides;
    private volatile Optional<String> refusal = Optional.empty();

    S3Versions(S3Connection connection, String url, String bucket, String place) {
        this.connection = connection;
        this.url = url;
        this.bucket = bucket;
        this.place = place;
    }

    /** A deletion has left a marker, so the bucket has versions. */
    void noteHidden() {
        hides = true;
    }

    boolean hides() {
        return hides;
    }

    /** The markers go last, so that no file comes back meanwhile. */
    void remove(String prefix, Predicate<String> isDeleted) throws IOException {
        try {
            List<ObjectIdentifier> found = connection.ask(url, s3 -> list(s3, prefix));
            for (ObjectIdentifier version : found) {
                if (isDeleted.test(version.key())) {
                    connection.ask(
                            url,
                            s3 -> s3.deleteObject(delete ->
                                    delete.bucket(bucket).key(version.key()).versionId(version.versionId())));
                }
            }
            refusal = Optional.empty();
        } catch (PlaceRefusedException e) {
            refusal = hides && !haveExpiry() ? Optional.of(advice()) : Optional.empty();
        }
    }

    /** Why deleting frees nothing, unless it does. */
    Optional<String> refusal() {
        return refusal;
    }

    private String advice() {
        return url + " keeps the versions of deleted files, so no space is freed: allow the nodes' keys"
                + " s3:ListBucketVersions and s3:DeleteObjectVersion, or give the bucket a lifecycle rule that"
                + " expires noncurrent versions and allow them s3:GetLifecycleConfiguration";
    }

    private List<ObjectIdentifier> list(S3Client s3, String prefix) {
        List<ObjectIdentifier> versions = new ArrayList<>();
        List<ObjectIdentifier> markers = new ArrayList<>();
        for (ListObjectVersionsResponse page :
                s3.listObjectVersionsPaginator(list -> list.bucket(bucket).prefix(prefix))) {
            page.versions().forEach(version -> versions.add(identifier(version.key(), version.versionId())));
            page.deleteMarkers().forEach(marker -> markers.add(identifier(marker.key(), marker.versionId())));
        }
        versions.addAll(markers);
        return versions;
    }

    private static ObjectIdentifier identifier(String key, String version) {
        return ObjectIdentifier.builder().key(key).versionId(version).build();
    }

    /** Object Lock refuses to delete versions, and leaves them to such a rule. */
    private boolean haveExpiry() throws IOException {
        try {
            return connection
                    .ask(url, s3 -> s3.getBucketLifecycleConfiguration(get -> get.bucket(bucket)))
                    .rules()
                    .stream()
                    .anyMatch(this::expiresVersions);
        } catch (PlaceRefusedException e) {
            return false;
        }
    }

    @SuppressWarnings("deprecation") // Older rules have their prefix outside the filter.
    private boolean expiresVersions(LifecycleRule rule) {
        LifecycleRuleFilter filter = Objects.requireNonNullElse(
                rule.filter(),
                LifecycleRuleFilter.builder().prefix(rule.prefix()).build());
        return rule.status() == ExpirationStatus.ENABLED
                && rule.noncurrentVersionExpiration() != null
                && filter.equals(
                        LifecycleRuleFilter.builder().prefix(filter.prefix()).build())
                && place.startsWith(Objects.toString(filter.prefix(), ""));
    }
}

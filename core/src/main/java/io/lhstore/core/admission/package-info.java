/**
 * Whether work may go on. Each scarce resource has a budget here, each request has a {@link Priority}, and each refusal
 * names its reason. The node asks {@link Admission} as a request arrives, and a bucket's leader asks {@link
 * BucketAdmission} before it logs anything new. No promise depends on an answer.
 */
@NullMarked
package io.lhstore.core.admission;

import org.jspecify.annotations.NullMarked;

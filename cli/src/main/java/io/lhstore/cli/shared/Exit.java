package io.lhstore.cli.shared;

import io.lhstore.cli.bulk.UnfinishedException;
import io.lhstore.client.CommitUnknownException;
import io.lhstore.client.ConflictException;
import io.lhstore.client.LimitExceededException;
import io.lhstore.client.RefusedException;
import io.lhstore.client.SnapshotTooOldException;
import io.lhstore.client.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** How a command ends: its exit code, and the one line that names the cause. */
public record Exit(int code, String message) {
    public static final int DONE = 0;
    public static final int NOT_FOUND = 1;
    public static final int CHECK_FAILED = 1;
    public static final int BAD_INPUT = 2;
    public static final int UNAVAILABLE = 3;
    static final int UNKNOWN = 4;
    /** Says nothing of whether the work was done. */
    public static final int OTHER_FAILURE = 5;

    /** What a shell reports for a program whose reader went away. */
    private static final int BROKEN_PIPE = 141;

    public static Exit of(Throwable failure) {
        String message = String.valueOf(failure.getMessage());
        Throwable cause = failure.getCause();
        return switch (failure) {
            case UnfinishedException _ when cause != null -> of(cause).and(message);
            case UncheckedIOException _, CompletionException _, ExecutionException _ when cause != null -> of(cause);
            case CommitUnknownException _ -> new Exit(UNKNOWN, message).and("settle it with: lhstore outcome HANDLE");
            case ConflictException _, UnavailableException _ -> new Exit(UNAVAILABLE, message);
            case RefusedException _, LimitExceededException _, SnapshotTooOldException _, IllegalArgumentException _ ->
                new Exit(BAD_INPUT, message);
            case NoSuchFileException _ -> new Exit(BAD_INPUT, message + ": no such file or folder");
            case AccessDeniedException _ -> new Exit(BAD_INPUT, message + ": permission denied");
            case FileAlreadyExistsException _ -> new Exit(BAD_INPUT, message + ": a file of that name exists");
            case NotDirectoryException _ -> new Exit(BAD_INPUT, message + ": not a folder");
            case CharacterCodingException _ -> new Exit(BAD_INPUT, "the input is not UTF-8");
            case IOException _ when message.equals("Broken pipe") -> new Exit(BROKEN_PIPE, "");
            case IOException _ -> new Exit(BAD_INPUT, message);
            default -> new Exit(OTHER_FAILURE, failure.toString());
        };
    }

    /** Prints the line, and returns the code. */
    public int report() {
        if (!message.isEmpty()) {
            System.err.println("lhstore: " + message.strip().replaceAll("\\s*\\p{Cc}[\\s\\p{Cc}]*", " "));
        }
        return code;
    }

    private Exit and(String more) {
        return new Exit(code, message + "; " + more);
    }
}

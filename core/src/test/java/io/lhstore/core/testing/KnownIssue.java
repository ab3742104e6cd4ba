package io.lhstore.core.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** A test of an open bug. It asserts the right behaviour, and must fail at the assertion that it names. */
@NullMarked
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Test
@ExtendWith(KnownIssue.MustFail.class)
public @interface KnownIssue {
    /** The description that {@code as} gives that assertion. Any other failure is a real one. */
    String value();

    final class MustFail implements InvocationInterceptor {
        @Override
        public void interceptTestMethod(
                Invocation<@Nullable Void> test, ReflectiveInvocationContext<Method> method, ExtensionContext context)
                throws Throwable {
            String expected =
                    method.getExecutable().getAnnotation(KnownIssue.class).value();
            try {
                test.proceed();
            } catch (AssertionError failure) {
                if (!String.valueOf(failure.getMessage()).startsWith("[" + expected + "]")) {
                    throw failure;
                }
                System.out.println("Expected failure of " + context.getDisplayName() + ": " + failure.getMessage());
                return;
            }
            throw new AssertionError("The known issue did not show. If it is fixed, make this a @Test, and take its"
                    + " line out of README.md.");
        }
    }
}

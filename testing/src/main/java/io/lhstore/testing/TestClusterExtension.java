package io.lhstore.testing;

import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Gives a {@link TestCluster} to each parameter of that type, and closes it afterwards. Each test gets its own, unless a
 * {@code BeforeAll} method or the constructor has asked for one: the class's tests then share that.
 */
public final class TestClusterExtension implements ParameterResolver, AfterEachCallback, AfterAllCallback {
    private static final ExtensionContext.Namespace CLUSTERS = ExtensionContext.Namespace.create(TestCluster.class);

    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        return parameter.getParameter().getType() == TestCluster.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
        return context.getStore(CLUSTERS).getOrComputeIfAbsent(TestCluster.class, type -> TestCluster.start());
    }

    @Override
    public void afterEach(ExtensionContext context) {
        afterAll(context);
    }

    /** Unlike a look-up, a removal does not reach the class's cluster from a test's context. */
    @Override
    public void afterAll(ExtensionContext context) {
        if (context.getStore(CLUSTERS).remove(TestCluster.class) instanceof TestCluster own) {
            own.close();
        }
    }
}

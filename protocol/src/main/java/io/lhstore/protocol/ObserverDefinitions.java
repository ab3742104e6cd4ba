package io.lhstore.protocol;

import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ObserverSet;

/** The one change that an observer takes without a drop: it is <i>widened</i>, to hear of {@link RecipeKeys} too. */
public final class ObserverDefinitions {
    private ObserverDefinitions() {}

    /** Whether to define it would change nothing. Workers repeat their definitions, so none ever narrows an observer. */
    public static boolean isIn(ObserverSet observers, ObserverDefinition wanted) {
        return observers.getObserversList().stream().anyMatch(defined -> covers(defined, wanted));
    }

    /** Whether it is the wanted one, widened or not. */
    public static boolean covers(ObserverDefinition defined, ObserverDefinition wanted) {
        return defined.equals(wanted) || (defined.getWithRecipes() && defined.equals(withRecipes(wanted, true)));
    }

    /** Whether it differs from one of those only in asking for recipes' keys. */
    public static boolean widensOneOf(ObserverSet observers, ObserverDefinition wanted) {
        return wanted.getWithRecipes() && observers.getObserversList().contains(withRecipes(wanted, false));
    }

    public static boolean sparesRecipes(ObserverSet observers, ObserverDefinition observer) {
        return observers.getSparesRecipes()
                && !observer.getWithRecipes()
                && !observers.getUnsparedList().contains(observer.getName());
    }

    private static ObserverDefinition withRecipes(ObserverDefinition observer, boolean with) {
        return observer.toBuilder().setWithRecipes(with).build();
    }
}

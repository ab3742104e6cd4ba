package io.lhstore.core.control.jobs;

import io.lhstore.protocol.Limits;
import io.lhstore.protocol.ObserverDefinitions;
import io.lhstore.protocol.Parked;
import io.lhstore.protocol.RecipeKeys;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.RecoveryPlans;
import io.lhstore.protocol.table.Restorations;
import io.lhstore.protocol.wire.ClusterJob;
import io.lhstore.protocol.wire.ObserverDefinition;
import io.lhstore.protocol.wire.ObserverSet;
import io.lhstore.protocol.wire.RecoveryPlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The observers as they will be in the next change of the table. */
public final class ObserverCatalog {
    private final Layout layout;
    private ObserverSet observers;

    public ObserverCatalog(Layout layout) {
        this.layout = layout;
        observers = layout.observers();
    }

    public ObserverSet observers() {
        return observers;
    }

    /** Has later observers than those of 0.6.0 spare the recipes' keys, once every replica can tell them apart. */
    public void followLevel() {
        if (observers.getObserversCount() > 0 && !observers.getSparesRecipes() && canSpareRecipes()) {
            observers = next().build();
        }
    }

    public void followRecovery() {
        if (layout.featureLevel() >= Parked.LEVEL && bringsBackOldData()) {
            defineParked();
        }
    }

    /** Gives each observer a place for {@link Parked} notifications, since a bucket comes back with old ones. */
    void defineParked() {
        for (ObserverDefinition observer : observers.getObserversList()) {
            define(ObserverDefinition.newBuilder()
                    .setName(Parked.nameFor(Parked.origin(observer.getName())))
                    .build());
        }
    }

    private boolean bringsBackOldData() {
        RecoveryPlan recovery = layout.recovery();
        ClusterJob restore = Restorations.running(layout.jobs());
        if (restore != null
                && !Restorations.isWhole(restore.getRestore())
                && !restore.getRestore().getUrl().isEmpty()) {
            return true;
        }
        // No run has begun during a whole restore.
        return RecoveryPlans.isRunning(recovery)
                && (restore == null
                        || !Restorations.isWhole(restore.getRestore())
                        || Restorations.hasOpenedWhole(restore))
                && recovery.getGroupsList().stream().anyMatch(RecoveryPlans::mayLackLocks);
    }

    /** How many of those count against the limit. */
    static long counted(List<ObserverDefinition> observers) {
        return observers.stream()
                .filter(observer -> !Parked.isName(observer.getName()))
                .count();
    }

    private boolean canSpareRecipes() {
        return observers.getSparesRecipes()
                || layout.featureLevel()
                        >= (observers.getObserversCount() == 0 ? RecipeKeys.LEVEL : FeatureLevel.WIDER_OBSERVERS);
    }

    /** Returns the objection, if there is one. */
    public @Nullable String define(ObserverDefinition wanted) {
        if (ObserverDefinitions.widensOneOf(observers, wanted)) {
            return widen(wanted);
        }
        String objection = objection(wanted);
        if (objection == null && !has(wanted.getName())) {
            ObserverSet.Builder next = next().addObservers(wanted);
            next.putBirths(wanted.getName(), next.getVersion());
            observers = next.build();
        }
        return objection;
    }

    /** It keeps its birth, and so its notifications. */
    private @Nullable String widen(ObserverDefinition wanted) {
        if (!FeatureLevel.isSupportedByAll(FeatureLevel.WIDER_OBSERVERS, layout)) {
            return FeatureLevel.advice(FeatureLevel.WIDER_OBSERVERS);
        }
        observers = next().clearObservers()
                .addAllObservers(without(wanted.getName()))
                .addObservers(wanted)
                .build();
        return null;
    }

    /** For one that has just been defined. */
    public void date(String name, long timestamp) {
        observers = observers.toBuilder().putSince(name, timestamp).build();
    }

    public boolean has(String name) {
        return without(name).size() < observers.getObserversCount();
    }

    @Nullable
    String objection(ObserverDefinition wanted) {
        if (has(wanted.getName())) {
            return ObserverDefinitions.isIn(observers, wanted)
                    ? null
                    : "the observer " + wanted.getName()
                            + " is defined for other columns or another table: drop it first";
        }
        if (wanted.getWithRecipes() && !FeatureLevel.isSupportedByAll(RecipeKeys.LEVEL, layout)) {
            return FeatureLevel.advice(RecipeKeys.LEVEL);
        }
        if (counted(observers.getObserversList()) >= Limits.OBSERVERS && !Parked.isName(wanted.getName())) {
            return "a cluster has at most " + Limits.OBSERVERS + " observers";
        }
        return null;
    }

    public void drop(String name) {
        if (has(Parked.nameFor(name))) {
            drop(Parked.nameFor(name));
        }
        // Even of a name that is not here: a bucket may still have one that a recovery has forgotten.
        observers = observers.toBuilder().setLastDrop(observers.getVersion()).build();
        List<ObserverDefinition> rest = without(name);
        if (rest.size() < observers.getObserversCount()) {
            ObserverSet.Builder next = next();
            List<String> unspared = new ArrayList<>(next.getUnsparedList());
            unspared.remove(name);
            observers = next.clearObservers()
                    .addAllObservers(rest)
                    .clearUnspared()
                    .addAllUnspared(unspared)
                    .removeBirths(name)
                    .removeSince(name)
                    .build();
        }
    }

    private List<ObserverDefinition> without(String name) {
        List<ObserverDefinition> rest = new ArrayList<>(observers.getObserversList());
        rest.removeIf(observer -> observer.getName().equals(name));
        return rest;
    }

    private ObserverSet.Builder next() {
        ObserverSet.Builder next = observers.toBuilder().setVersion(observers.getVersion() + 1);
        if (!observers.getSparesRecipes() && canSpareRecipes()) {
            observers.getObserversList().forEach(older -> next.addUnspared(older.getName()));
            next.setSparesRecipes(true);
        }
        return next;
    }
}

# Applying the Kubernetes manifest again could create a second, empty cluster

**Group.** Two cases were taken for one.

**Found by** a model tester, with the manifest's commands on real processes of 0.7.0.

**How it showed.** Five nodes went down, and the first three returned with empty volumes. The init job ran again before the other two were up. The three became a new, healthy cluster, and a count gave 0 of 200 keys.

**Cause.** Three empty nodes that have lost their cluster look like three new ones. Only the operator knows which, and the job, which Kubernetes deletes after ten minutes, came back with every `kubectl apply`.

**Fix.** The job is in `init.yaml`, and has a `generateName` in place of a name. `kubectl create` runs it, and `kubectl apply` refuses it, even for the whole folder. To keep the finished job instead would fail once somebody deletes it, and a job can't be changed, so a new image would be refused.

**Test.** `KubernetesTest.nothingThatCanBeAppliedAgainCreatesACluster` reads the manifests. No Kubernetes was run.

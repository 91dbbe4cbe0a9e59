# Containers and Kubernetes

**One StatefulSet, no operator.** The cluster already moves replicas and leaders itself, and `/readyz` means "all replicas in step". That is the condition that a
rolling update and a disruption budget need. The cost is one pod at a time, where `rolling-restart` takes a rack. A StatefulSet per zone would give racks on older
Kubernetes versions, but Kubernetes would then update all zones at once, and take a majority down. Kubernetes' own rolling update later
[proved unsafe](bugs/bug-chart-update-stops-second-node.md) too.

**Node IDs come from the label `apps.kubernetes.io/pod-index`,** so the server parses no pod name and the image needs no shell. The one thing that a manifest cannot
compute is a port per node, hence the form `19000+id`. It also lets a fleet share one line in its config files.

**A second listener, not named listeners.** Kafka's map of listener names exists mostly to mix security protocols, which pacelog does not allow. The catalog holds one
more address per node, from cluster version 5. A connection is external if its local port is, which adds nothing to the accept or append path.

**One HAProxy template.** `proxy-config --base-port` needs no running cluster or credentials, so an init container, compose and the package's unit all use it. A copy in
the chart would drift from the timeouts that journal/client-failover.md measured. Each listener has its own proxies, so the exposed ones reach only the external port.

**The package as installed stays one node without a proxy.** There is no other node to move clients to, and HAProxy would become a hard dependency.

**The init job is no hook.** With `--wait`, Helm runs a post-install hook after the pods are ready, and they are not ready before `cluster init`.

**A release shrinks at its low end.** A decommissioned ID is never reused, and a StatefulSet cannot skip an ordinal, so a release that had lost its highest pod could not grow.
`ordinals.start` makes the IDs a range that only moves up. A second StatefulSet for new IDs would be updated at the same time as the first, and could take a majority down.
Reusing IDs would weaken every check that relies on a decommissioned node being gone. The price is that the bootstrap ports move with the range.

**Checked once by hand:** with `--resolve-dns` and a DNS server on loopback, HAProxy 2.6 followed a changed address within 1 s, and kept it through 36 s without DNS answers.
The chart's image is HAProxy 3.2, which was not run.

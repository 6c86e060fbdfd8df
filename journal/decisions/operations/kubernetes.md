# Kubernetes

## Problem

Robots are outside the Kubernetes cluster, and hold the addresses of listed brains in their credentials. A ledger must be bootstrapped exactly once.
No container engine was available, so the chart had to be checked without one.

## Options

| Question | Option | Verdict |
|---|---|---|
| How does a listed brain keep its address? | A Service of type LoadBalancer for each | Not built. It adds a hop and connection tracking to every chunk, and many edge clusters have no load balancer |
| | One StatefulSet for each brain, with a node selector | Not built. An upgrade would restart all replicas at once |
| | One StatefulSet, whose claims are bound in advance to local volumes with a node affinity | Chosen. The scheduler pins each ordinal, and updates are serial |
| Where do ids, ports and join addresses come from? | Values of the chart | Not built. They would repeat `fleetbrain.toml` |
| | The chart parses that file | Chosen. The grace period follows `drain_timeout_s` too |
| How is a ledger bootstrapped? | An init container | Not built. Left on, it would bootstrap a replaced disk, which can lose confirmed data |
| | Jobs in place of the brains, refused by `helm upgrade` | Chosen. It cannot be left on |
| Which autoscaler? | KEDA | Not built. Its resource definitions were not available to check against |
| | The built-in one, on an external metric | Chosen. It needs a metrics adapter, and ignores differences below 10% |

## The check

`scripts/test_kubernetes.sh` takes about 100 s. Helm, etcd, the API server, the controller manager, the scheduler and Prometheus are real, from conda-forge.
Debian's Prometheus has no Kubernetes discovery. A stand-in for the kubelet runs each scheduled pod as a process, with its arguments, variables, volumes,
probes and grace period.

Not checked: building or running the image, the security context, GPUs, a metrics adapter and the autoscaler's own loop. The test evaluates the autoscaler's
metric and selector in Prometheus, and then scales the Deployment itself. The minimum versions of Kubernetes and Helm follow from the features that the chart uses, and were not run.

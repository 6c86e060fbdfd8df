#!/usr/bin/env bash
# Installs the Helm chart on a real Kubernetes control plane from conda-forge, and runs its pods as
# processes. It runs no container. Everything listens in a network namespace of its own.
# Usage: test_kubernetes.sh [PYTEST_OPTION...]
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh
environment=$(scripts/create_conda_environment.sh kubernetes scripts/kubernetes_environment.txt)
PATH=$environment/bin:$PATH PYTHONPATH=tests/system \
  unshare --user --map-root-user --net --mount bash -ec '
    ip link set lo up
    ip address add 192.0.2.1/24 dev lo
    mount --bind tests/kubernetes/hosts /etc/hosts
    exec /usr/bin/python3 -B -m pytest -q -p no:cacheprovider tests/kubernetes \
      --basetemp build/release/pytest_kubernetes "$@"' bash "$@"

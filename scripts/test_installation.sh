#!/usr/bin/env bash
# Installs into a temporary directory, and uses the result from outside the checkout.
# Usage: test_installation.sh packages|clone
#   packages  unpacks the Debian packages of this checkout
#   clone     clones the committed HEAD, builds it, runs `cmake --install` and deletes the clone
set -euo pipefail
checkout=$(realpath "$(dirname "$0")/..")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
prefix=$work_directory/root/usr

install_from_packages() {
  "$checkout/scripts/package.sh"
  for package in "$checkout"/build/release/packages/*.deb; do
    dpkg-deb --extract "$package" "$work_directory/root"
  done
  grep -q '^ExecStart=/usr/bin/fleetbrain brain' "$prefix/lib/systemd/system/fleetbrain@.service"
}

install_from_clone() {
  git clone --quiet "file://$checkout" "$work_directory/clone"
  "$work_directory/clone/scripts/build.sh" fleetbrain fleetsim python_robot
  cmake --install "$work_directory/clone/build/release" --prefix "$prefix" >/dev/null
  rm -rf "$work_directory/clone"
  if command -v systemd-analyze >/dev/null; then
    systemd-analyze verify "$prefix/lib/systemd/system/fleetbrain@.service"
  fi
}

case ${1:-} in
  packages | clone) "install_from_$1" ;;
  *) echo "usage: $0 packages|clone" >&2 && exit 2 ;;
esac

cd "$work_directory"
export PATH=$prefix/bin:$PATH
fleetbrain init cluster
fleetbrain config check --config cluster/fleetbrain.toml
PYTHONPATH=$prefix/lib/python3/dist-packages /usr/bin/python3 -c \
  'import fleetbrain.client, fleetbrain.policy, fleetbrain.recording, fleetbrain.robot'
cp -r "$checkout/examples/control_loop" example
cmake -S example -B example/build -G Ninja -DCMAKE_PREFIX_PATH="$prefix" >/dev/null
cmake --build example/build
fleetsim run "$prefix/share/fleetbrain/scenarios/demo.toml" --output demo

#!/usr/bin/env bash
# Unpacks Debian's arm64 builds of the SDK's libraries into build/aarch64_sysroot, unless it has
# them. The host's package database does not change.
set -euo pipefail
sysroot=$(realpath "$(dirname "$0")/..")/build/aarch64_sysroot
packages=(libprotobuf-dev libprotobuf-lite32 libprotobuf32 libsodium-dev libsodium23
  libturbojpeg0-dev libturbojpeg0 libvpx-dev libvpx7 zlib1g-dev libgtest-dev libgmock-dev)
[[ ! -f $sysroot/packages.txt || $(<"$sysroot/packages.txt") != "${packages[*]}" ]] || exit 0

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
mkdir -p lists/partial "$(dirname "$sysroot")"
apt_get=(apt-get -qq -o Acquire::Retries=3 -o APT::Architecture=arm64 -o APT::Architectures=arm64
  -o "APT::Sandbox::User=$(id -un)" -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD"
  -o Dir::State::status=/dev/null)
"${apt_get[@]}" update
"${apt_get[@]}" download "${packages[@]}"
for package in *.deb; do dpkg-deb --extract "$package" root; done
echo "${packages[*]}" >root/packages.txt
rm -rf "$sysroot"
mv root "$sysroot"

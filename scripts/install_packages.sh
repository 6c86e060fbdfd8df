#!/usr/bin/env bash
# Installs the Debian packages that the given lists name and that are missing.
# Usage: install_packages.sh LIST_FILE...
set -euo pipefail

mapfile -t packages < <(grep -hvE '^[[:space:]]*(#|$)' "$@")
if ! command -v dpkg-query >/dev/null; then
  echo "warning: dpkg-query not found; install the equivalents of: ${packages[*]}" >&2
  exit 0
fi

missing_packages=()
for package in "${packages[@]}"; do
  if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != \
    installed* ]]; then
    missing_packages+=("$package")
  fi
done
((${#missing_packages[@]} > 0)) || exit 0

apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300
  -o Acquire::Retries=3)
if ((EUID != 0)); then
  if ! command -v sudo >/dev/null; then
    echo "error: sudo not found; as root, run: apt-get install ${missing_packages[*]}" >&2
    exit 1
  fi
  apt_get=(sudo "${apt_get[@]}")
fi
echo "Installing ${missing_packages[*]}"
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}"

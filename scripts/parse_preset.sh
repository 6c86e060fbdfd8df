# shellcheck shell=bash disable=SC2034
# Source it to move a leading "--preset NAME" from the caller's arguments into $preset.

preset=release
if [[ ${1:-} == --preset ]]; then
  preset=${2:?--preset needs a value}
  shift 2
fi

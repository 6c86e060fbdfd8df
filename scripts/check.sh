#!/usr/bin/env bash
# The quick checks before a merge: lint without clang-tidy, the tests of the directories that differ
# from BRANCH, 300 fuzzer seeds and three small scenarios.
# Usage: check.sh [BRANCH]   (default main)
set -euo pipefail
cd "$(dirname "$0")/.."

base_commit=$(git merge-base HEAD "${1:-main}")
job_count=$(scripts/job_count.sh)
readonly check_failures=(scripts/check_expected_failures.py --partial .ci/expected_failures.txt)

# Prints the CTest label of the nearest directory below tests/ that corresponds to each changed file.
list_changed_labels() {
  local directory
  { git diff --name-only "$base_commit" && git ls-files --others --exclude-standard; } |
    sed --regexp-extended --quiet 's#^(src|tests)/(.*)/[^/]*\.(cpp|h|toml|txt)$#tests/\2#p' |
    while IFS= read -r directory; do
      while [[ $directory != tests && ! -f $directory/CMakeLists.txt ]]; do
        directory=$(dirname "$directory")
      done
      grep --no-messages -oP '^fleetbrain_add_test\(\K\w+' "$directory/CMakeLists.txt" || true
    done | sort --unique
}

mapfile -t labels < <(list_changed_labels)
scripts/lint.sh --no-clang-tidy &
lint_process_id=$!
failures=()
if scripts/build.sh fleetbrain fleetsim "${labels[@]/%/_test}"; then
  if ((${#labels[@]} > 0)); then
    ctest --test-dir build/release --parallel "$job_count" --output-on-failure --no-tests=error \
      --label-regex "^($(IFS='|' && echo "${labels[*]}"))$" |
      grep --invert-match --extended-regexp '^ *Start +[0-9]+:| Passed +[0-9.]+ sec$' ||
      failures+=(tests)
  fi
  "${check_failures[@]}" seeds build/release/bin/fleetsim fuzz --seeds 1-300 --max-failures 300 \
    --jobs "$job_count" || failures+=(seeds)
  "${check_failures[@]}" scenarios benchmarks/run_scenarios.py --virtual --jobs 3 \
    scenarios/{small,bad_inputs,capacity/lossy_link}.toml || failures+=(scenarios)
else
  failures+=(build)
fi
tests/planted_bugs/plant_bugs.py --check-edits || failures+=(planted-bug-edits)
wait "$lint_process_id" || failures+=(lint)
echo "check.sh: tested labels: ${labels[*]:-none}; failed checks: ${failures[*]:-none}; $SECONDS s"
((${#failures[@]} == 0))

#!/usr/bin/env bash
# Checks the Spin models in spec/ exhaustively, and shows that each fails without each of its rules.
# Usage: check_models.sh [--deep | --affected COMMIT]
# --deep adds larger bounds, which take several minutes and 16 GiB of memory each.
# --affected checks nothing if spec/ and this script are the same as in COMMIT.
set -euo pipefail
cd "$(dirname "$0")/.."

five_member_election="MEMBER_COUNT=5 MAX_TERM=2 MAX_RESTART_COUNT=1"
five_member_commit="MEMBER_COUNT=5 MAX_TERM=1 MAX_RESTART_COUNT=1"
# Expected result, model, macros. The longest is first.
checks=(
  "pass recovery $five_member_election MAX_ENTRY_TERM=1 MAX_CANDIDATE_COUNT=1"
  "pass recovery DELAYED_KIND=VOTE"
  "pass recovery DELAYED_KIND=APPEND MAX_RESTART_COUNT=1"
  "pass recovery DELAYED_KIND=RECOVERY_REPLY MAX_TERM=1"
  "fail recovery DELAYED_KIND=RECOVERY_REPLY MAX_TERM=1 WITHOUT_NONCE"
  "pass recovery DELAYED_KIND=ACKNOWLEDGEMENT $five_member_commit"
  "fail recovery DELAYED_KIND=ACKNOWLEDGEMENT $five_member_commit WITHOUT_SENDER_CHECK"
  "pass recovery MAX_TERM=3 MAX_RESTART_COUNT=1"
  "pass recovery $five_member_election MAX_ENTRY_TERM=0"
  "fail recovery $five_member_election MAX_ENTRY_TERM=0 WITHOUT_VOTE_DISCARD"
  "fail recovery WITHOUT_RECOVERY"
  "fail recovery WITHOUT_RECOVERY_QUORUM"
  "fail recovery WITHOUT_VOTE_WITHHOLDING"
  "fail recovery WITHOUT_MOST_ADVANCED_LOG"
  "fail recovery $five_member_commit WITHOUT_INCARNATION_VECTOR"
  "pass recovery_membership"
  "fail recovery_membership WITHOUT_REPLY_FROM_SEED"
  "fail recovery_membership WITHOUT_NONCE"
  "pass recovery_membership USES_RECORD"
  "fail recovery_membership USES_RECORD WITHOUT_RECORD"
  "fail recovery_membership USES_RECORD WITHOUT_CONFIRMATION"
  "pass recovery_round"
  "fail recovery_round WITHOUT_ROUND_RESTART"
  "pass lease_handover"
  "fail lease_handover WITHOUT_FENCE"
  "fail lease_handover WITHOUT_SEQUENCE_CHECK"
  "fail lease_handover WITHOUT_COMMIT_BEFORE_GRANT"
  "fail lease_handover WITHOUT_BOOT_COMPARISON"
  "fail lease_handover WITHOUT_BOOT_NONCE"
  "fail lease_handover WITHOUT_GRANT_BOOT_COUNT"
)
job_count=$(scripts/job_count.sh)
case ${1:-} in
  "") ;;
  --affected)
    if git diff --quiet "${2:?--affected needs a commit}" -- spec scripts/check_models.sh; then
      echo "The models are the same as in commit=$2."
      exit 0
    fi
    ;;
  --deep)
    job_count=2
    checks+=(
      "pass recovery DELAYED_KIND="{APPEND,ACKNOWLEDGEMENT,RECOVERY_REPLY}
      "pass recovery MAX_TERM=2 MAX_RESTART_COUNT=3"
      "pass recovery MAX_TERM=3 MAX_RESTART_COUNT=2"
      "pass recovery MEMBER_COUNT=5 MAX_TERM=1 MAX_RESTART_COUNT=2"
    )
    ;;
  *)
    echo "error: unknown argument '$1'; expected --deep, --affected or none" >&2
    exit 2
    ;;
esac

run_check() {
  local expected=$1 model=$2 directory result=error optimization=-O2
  shift 2
  directory=$(mktemp -d)
  cp "spec/$model.pml" "$directory"
  # A search that ends at a counterexample takes less time than optimizing its verifier would.
  [[ $expected == pass ]] || optimization=-O0
  # Partial order reduction gains nothing, because every step is one d_step on shared variables.
  if (cd "$directory" && spin "${@/#/-D}" -a "$model.pml" &&
    gcc "$optimization" -w -DSAFETY -DNOREDUCE -DMEMLIM=16384 -o pan pan.c &&
    ./pan -E -n -m100000) >"$directory/log" 2>&1; then
    if grep -q '^pan:1: assertion violated' "$directory/log"; then
      result=fail
    elif grep -q 'errors: 0' "$directory/log" &&
      ! grep -qE 'Search not completed|too small' "$directory/log"; then
      result=pass
    fi
  fi
  printf '%-5s %10s states  %s %s\n' "$result" \
    "$(awk '/states, stored/ { print $1 }' "$directory/log")" "$model" "$*"
  if [[ $result != "$expected" ]]; then
    echo "error: expected=$expected but result=$result for $model $*" >&2
    cat "$directory/log" >&2
  fi
  rm -rf "$directory"
  [[ $result == "$expected" ]]
}
export -f run_check

printf '%s\n' "${checks[@]}" | xargs -L 1 -P "$job_count" bash -c 'run_check "$@"' _
echo "All ${#checks[@]} model checks gave the expected result."

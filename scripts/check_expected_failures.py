#!/usr/bin/python3
"""Runs a command, and compares its failures with one stage's entries in a list of expected ones.

The command prints a line "NAME failed: REASON" for each failure, and ends with a line that contains
"N of M". .ci/expected_failures.txt describes the entries. Exits 1 if a finding has no entry, or if
the command did not finish. Prints a notice for each entry that no finding needed.
"""

import argparse
import fnmatch
import math
import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

# No entry can allow a violation of another promise, an error, an abort or a lost task.
LIVENESS_PROMISES = ("P4", "P5", "P8")
# P5 also promises that no task is lost, so only these two of its violations concern liveness.
LIVENESS_VIOLATION = re.compile(r"P[48] at |P5 at .*( late chunks of | beyond its backoff )")
# A cluster that never recovers needs an entry of its own, although it is reported under P4.
PERMANENT_FAILURE = "no recovery after the faults"
CASE_VERDICTS = ("FAIL", "ERROR")
REFUSAL = "exit status 2 []"  # The run has not started, so it has no report.
SAFETY_KEYS = re.compile(r"lost|duplicate|violation")
ENTRY = re.compile(r"(\w+): (.+?): (P[458]|FAIL|ERROR|benchmark|refused|\w+ [<>]= [\d.]+)")
SEED_RATE_ENTRY = re.compile(r"seeds: at most (\d+) in 10000 violate P4, P5 or P8")
MISSED_LIMIT = re.compile(r"(\w+) = (-?[\d.]+(?:e[-+]?\d+)?) \(at (most|least) \S+\)")
# How often a product that fails at exactly the listed rate may exceed the maximum count.
FALSE_ALARM_PROBABILITY = 0.001


@dataclass(frozen=True)
class Entry:
    name_pattern: str
    allowance: str

    def allows_finding(self, name: str, finding: str) -> bool:
        # A scenario's entry covers all of its seeds.
        if not fnmatch.fnmatchcase(re.sub(r" seed \d+$", "", name), self.name_pattern):
            return False
        is_benchmark = self.allowance == "benchmark"
        if missed_limit := MISSED_LIMIT.fullmatch(finding):
            key, value, direction = missed_limit.groups()
            if SAFETY_KEYS.search(key):
                return False
            prefix, sign = (f"{key} <= ", 1) if direction == "most" else (f"{key} >= ", -1)
            return is_benchmark or (
                self.allowance.startswith(prefix) and
                sign * float(value) <= sign * float(self.allowance.removeprefix(prefix)))
        if finding == REFUSAL:
            return self.allowance == "refused"
        if finding in LIVENESS_PROMISES:
            return is_benchmark or finding == self.allowance
        return finding in CASE_VERDICTS and finding == self.allowance


def read_entries(list_path: Path, stage: str) -> tuple[list[Entry], float]:
    """Returns the entries of `stage`, and the fraction of its runs that may violate P4, P5 or P8
    without an entry."""
    entries, max_failure_rate = [], 0.0
    for line in list_path.read_text(encoding="utf-8").splitlines():
        if rate := SEED_RATE_ENTRY.fullmatch(line):
            max_failure_rate = int(rate[1]) / 10000 * (stage == "seeds")
        elif entry := ENTRY.fullmatch(line):
            if entry[1] == stage:
                entries.append(Entry(entry[2], entry[3]))
        elif line and not line.startswith("#"):
            sys.exit(f"error: {list_path}: invalid entry: {line}")
    return entries, max_failure_rate


def split_findings(reason: str) -> list[str]:
    """Returns the promise of each violation of liveness, and the whole text of other findings."""
    findings = reason.split(" | ")
    if scenario := re.fullmatch(r"exit status [13] \[(.*?)\] ?(.*)", reason):
        findings = [*scenario[1].split(), *filter(None, scenario[2].split("; "))] or [reason]
    return [finding[:2] if LIVENESS_VIOLATION.match(finding) else finding for finding in findings]


def compute_max_count(mean_count: float) -> int:
    """Returns the quantile 1 - FALSE_ALARM_PROBABILITY of a Poisson distribution."""
    count, probability = 0, math.exp(-mean_count)
    while 1 - probability > FALSE_ALARM_PROBABILITY:
        count += 1
        probability += math.exp(count * math.log(mean_count) - mean_count - math.lgamma(count + 1))
    return count


class FailureChecker:
    def __init__(self, list_path: Path, stage: str) -> None:
        self.entries, self._max_failure_rate = read_entries(list_path, stage)
        self.used_entries: set[Entry] = set()
        self.error_count = 0
        self._failure_count = 0
        self._counted_failure_count = 0
        self._prefix = f"{list_path}: {stage}"

    def check_line(self, line: str) -> None:
        name, separator, reason = line.partition(" failed: ")
        if not separator:
            return
        self._failure_count += 1
        unlisted_findings = set()
        for finding in split_findings(reason):
            entries = [entry for entry in self.entries if entry.allows_finding(name, finding)]
            self.used_entries.update(entries)
            if not entries:
                unlisted_findings.add(finding)
        is_countable = self._max_failure_rate and PERMANENT_FAILURE not in reason
        if unlisted_findings <= set(LIVENESS_PROMISES if is_countable else ()):
            self._counted_failure_count += bool(unlisted_findings)
            print(f"known: {line}", flush=True)
        else:
            self._report_error(f"unexpected failure: {line}")

    def check_end(self, last_line: str, exit_status: int) -> None:
        totals = re.search(r"\d+ of (\d+)", last_line)
        if not totals or exit_status < 0 or (exit_status and not self._failure_count):
            self._report_error(f"the command did not finish: exit_status={exit_status}")
            return
        max_count = compute_max_count(self._max_failure_rate * int(totals[1]))
        if self._counted_failure_count > max_count:
            self._report_error(f"{self._counted_failure_count} of {totals[1]} seeds violate P4, P5 "
                               f"or P8, above max_count={max_count}")

    def _report_error(self, message: str) -> None:
        self.error_count += 1
        print(f"error: {self._prefix}: {message}", flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--partial", action="store_true",
                        help="the command runs a part of the stage, so print notices only for the "
                             "entries that its arguments name")
    parser.add_argument("list_path", type=Path)
    parser.add_argument("stage")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    checker = FailureChecker(arguments.list_path, arguments.stage)
    line = ""
    with subprocess.Popen(arguments.command, stdout=subprocess.PIPE, text=True) as process:
        for line in process.stdout or ():
            print(line, end="", flush=True)
            checker.check_line(line.rstrip())
    checker.check_end(line, process.returncode)
    for entry in checker.entries:
        is_in_scope = not arguments.partial or entry.name_pattern in arguments.command
        if is_in_scope and entry not in checker.used_entries:
            print(f"notice: {arguments.stage}: {entry.name_pattern}: {entry.allowance} did not "
                  "occur; remove the entry if the full run agrees")
    return int(checker.error_count > 0)


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/python3
"""Searches for rules that no test needs: removes one statement or one operand of a condition at a
time from the given C++ files, and prints each mutant with which the test programs still pass."""

import argparse
import collections
import dataclasses
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.append(str(REPOSITORY / "scripts"))

from source_copy import BuildError, SourceCopy, SourceCopyPool, get_job_count  # noqa: E402

# An indented call or assignment. A declaration has a space after its first word.
STATEMENT = re.compile(
    r"^ +(?!return|CHECK)((?:\+\+|\*)?\w(?:[\w.:\[\]]|->)*(?:\(| [-+|]?= |(?=;))[^;{}]*;)$", re.M)
CONDITION_START = re.compile(r"\bif \(|\breturn |\bbool \w+ =")
MAX_ADDRESS_SPACE_BYTES = 4 << 30


@dataclasses.dataclass
class Mutant:
    path: str
    source: str
    start: int
    end: int
    replacement: str

    def format_change(self) -> str:
        line_number = self.source.count("\n", 0, self.start) + 1
        original = " ".join(self.source[self.start:self.end].split())
        return f"{self.path}:{line_number}: `{original}` -> `{self.replacement.strip()}`"


def list_condition_mutants(path: str, source: str, start: re.Match[str]) -> Iterator[Mutant]:
    """Replaces each top-level operand of && or || by the operator's neutral element, and any other
    condition of an `if` by false."""
    depth, operand_start, operator = 0, start.end(), ""
    for token in re.compile(r"&&|\|\||[(){};]").finditer(source, start.end()):
        if depth == 0 and token[0] in ("&&", "||", ")", ";"):
            is_last = token[0] in (")", ";")
            operator = operator if is_last else token[0]
            if operator or start[0].startswith("if"):
                yield Mutant(path, source, operand_start, token.start(),
                             " true " if operator == "&&" else " false ")
            if is_last:
                return
            operand_start = token.end()
        depth += (token[0] in "({") - (token[0] in ")}")


def list_mutants(path: str) -> Iterator[Mutant]:
    source = (REPOSITORY / path).read_text()
    for statement in STATEMENT.finditer(source):
        yield Mutant(path, source, statement.start(1), statement.end(1), ";")
    for start in CONDITION_START.finditer(source):
        yield from list_condition_mutants(path, source, start)


def test_mutant(copy: SourceCopy, mutant: Mutant, arguments: argparse.Namespace) -> str:
    text = mutant.source[:mutant.start] + mutant.replacement + mutant.source[mutant.end:]
    with copy.replace_files({mutant.path: text}):
        try:
            return "survived" if run_tests(copy, arguments) else "killed"
        except BuildError:
            return "not compiled"


def run_tests(copy: SourceCopy, arguments: argparse.Namespace) -> bool:
    for target in arguments.test:
        copy.build_target(target)
        command = ["timeout", str(arguments.timeout_s), "prlimit", "--core=0",
                   f"--as={MAX_ADDRESS_SPACE_BYTES}", str(copy.binary_directory / target),
                   "--gtest_fail_fast"]
        if subprocess.call(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) != 0:
            return False
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", help="C++ files, relative to the repository")
    parser.add_argument("--test", action="append", required=True, help="a GoogleTest target")
    parser.add_argument("--match", default="", help="a regular expression that selects mutants")
    parser.add_argument("--timeout-s", type=int, default=120, help="of one test program")
    parser.add_argument("--jobs", type=int, default=get_job_count())
    arguments = parser.parse_args()
    mutants = [mutant for path in arguments.paths for mutant in list_mutants(path)
               if re.search(arguments.match, mutant.format_change())]
    pool = SourceCopyPool(f"mutants/{arguments.test[0]}", arguments.jobs, arguments.test)
    if not run_tests(pool.original, arguments):
        sys.exit("error: the tests fail without a mutation")
    print(f"Testing {len(mutants)} mutants.", flush=True)
    counts: collections.Counter[str] = collections.Counter()
    outcomes = pool.map_items(lambda copy, mutant: test_mutant(copy, mutant, arguments), mutants)
    for mutant, outcome in zip(mutants, outcomes):
        counts[outcome] += 1
        if outcome == "survived":
            print(mutant.format_change(), flush=True)
    print(", ".join(f"{count} {outcome}" for outcome, count in sorted(counts.items())))


if __name__ == "__main__":
    main()

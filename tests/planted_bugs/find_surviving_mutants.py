#!/usr/bin/python3
"""Searches for rules that no test needs: removes one statement or one operand of a condition at a
time from the given C++ files, and prints each mutant with which the test programs still pass.
One build holds all mutants, and an environment variable selects the active one."""

import argparse
import dataclasses
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
sys.path.append(str(REPOSITORY / "scripts"))

from source_copy import SourceCopy, get_job_count  # noqa: E402

# An indented call or assignment. A declaration has a space after its first word.
STATEMENT = re.compile(
    r"^ +(?!return|CHECK)((?:\+\+|\*)?\w(?:[\w.:\[\]]|->)*(?:\(| [-+|]?= |(?=;))[^;{}]*;)$", re.M)
CONDITION_START = re.compile(r"\bif \(|\breturn |\bbool \w+ =")
STATEMENT_BOUNDARY = re.compile(r"[;{}](\s*//.*)*\s*\Z")
# A declaration, or part of a conditional expression, cannot be parenthesized.
NOT_AN_OPERAND = re.compile(r"\s[=?]\s")
MAX_ADDRESS_SPACE_BYTES = 4 << 30
SELECTOR_SOURCE = """#ifndef MUTANT_SELECTOR
#define MUTANT_SELECTOR
#include <cstdlib>
inline bool is_mutant_active(int index) {
  static const char* const text = std::getenv("MUTANT_INDEX");
  static const int active_index = text ? std::atoi(text) : -1;
  return index == active_index;
}
#endif
"""


@dataclasses.dataclass
class Mutant:
    path: str
    source: str
    start: int
    end: int
    replacement: str  # ";", "true" or "false".

    def format_change(self) -> str:
        line_number = self.source.count("\n", 0, self.start) + 1
        original = " ".join(self.source[self.start:self.end].split())
        return f"{self.path}:{line_number}: `{original}` -> `{self.replacement}`"

    def list_insertions(self, index: int) -> list[tuple[int, str]]:
        """Returns the offsets and texts that make the change depend on is_mutant_active(index)."""
        prefix, suffix = {";": ("if (!{}) ", ""), "true": ("({} || (", "))"),
                          "false": ("(!{} && (", "))")}[self.replacement]
        return [(self.start, prefix.format(f"is_mutant_active({index})")), (self.end, suffix)]


def list_condition_mutants(path: str, source: str, start: re.Match[str]) -> Iterator[Mutant]:
    """Replaces each top-level operand of && or || by the operator's neutral element, and any other
    condition of an `if` by false."""
    depth, operand_start, operator = 0, start.end(), ""
    for token in re.compile(r"&&|\|\||[(){};]").finditer(source, start.end()):
        if depth == 0 and token[0] in ("&&", "||", ")", ";"):
            is_last = token[0] in (")", ";")
            operator = operator if is_last else token[0]
            is_operand = not NOT_AN_OPERAND.search(source, operand_start, token.start())
            if is_operand and (operator or start[0].startswith("if")):
                yield Mutant(path, source, operand_start, token.start(),
                             "true" if operator == "&&" else "false")
            if is_last:
                return
            operand_start = token.end()
        depth += (token[0] in "({") - (token[0] in ")}")


def list_mutants(path: str) -> Iterator[Mutant]:
    source = (REPOSITORY / path).read_text()
    for statement in STATEMENT.finditer(source):
        if STATEMENT_BOUNDARY.search(source, 0, statement.start()):
            yield Mutant(path, source, statement.start(1), statement.end(1), ";")
    for start in CONDITION_START.finditer(source):
        yield from list_condition_mutants(path, source, start)


def instrument_source(path: str, mutants: list[Mutant]) -> str:
    source = (REPOSITORY / path).read_text()
    insertions = [insertion for index, mutant in enumerate(mutants) if mutant.path == path
                  for insertion in mutant.list_insertions(index)]
    for offset, text in sorted(insertions, reverse=True):
        source = source[:offset] + text + source[offset:]
    return SELECTOR_SOURCE + source


def run_tests(copy: SourceCopy, arguments: argparse.Namespace, mutant_index: int) -> bool:
    return all(subprocess.call(
        ["timeout", str(arguments.timeout_s), "prlimit", "--core=0",
         f"--as={MAX_ADDRESS_SPACE_BYTES}", str(copy.binary_directory / target),
         "--gtest_fail_fast"], env=os.environ | {"MUTANT_INDEX": str(mutant_index)},
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) == 0 for target in arguments.test)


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
    copy = SourceCopy("mutants")
    copy.update_files()
    with copy.replace_files({path: instrument_source(path, mutants) for path in arguments.paths}):
        copy.build_target(*arguments.test)
    if not run_tests(copy, arguments, mutant_index=-1):
        sys.exit("error: the tests fail without a mutation")
    print(f"Testing {len(mutants)} mutants.", flush=True)
    survivor_count = 0
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = executor.map(lambda index: run_tests(copy, arguments, index), range(len(mutants)))
        for mutant, has_survived in zip(mutants, results):
            if has_survived:
                survivor_count += 1
                print(mutant.format_change(), flush=True)
    print(f"{survivor_count} of {len(mutants)} mutants survived.")


if __name__ == "__main__":
    main()

# Review of the CI of 0.5.0 (model-reviewed)

**Question:** are `.ci/run` and `.ci/run --full` together as strict as the CI of 0.4.0?

**Method.** Each old stage was traced to its new jobs by reading both runners. Nine made-up failure lines were then fed to
`scripts/check_expected_failures.py`. The review did not run CI itself.

## Findings

| Finding | Result |
|---|---|
| **A lost task passed.** Every P5 violation counted as one of liveness, including "accepted and is not in the final read". Up to 15 such seeds were allowed, and any number in a benchmark scenario | Fixed: only late chunks and waits beyond a backoff count. The same line now fails |
| The short run skipped the planted bugs when only the checker or the fuzzer changed, although those detect them | Fixed |
| The decoders got the same inputs in every run, also with `--full` | Fixed: the full run has random inputs for 20 s |
| The report kept the earliest 1,000 violations, so allowed ones could hide a later P3 | Fixed in the checker: 1,000 of each promise |

A P3 violation, a signal, exit status 2, a cluster that never recovers and a value beyond its ceiling each failed, as they must.

## Where it is less strict, by design

- Up to 15 of 3,000 seeds may violate P4, P5 or P8. 0.4.0 allowed 5 named ones, so a threefold rise can pass.
- A scenario's ceiling covers all its seeds, and lies 1.5 to 6% beyond the worst value of 0.4.0.
- A known failure that passes is only a notice, so it can return unnoticed until its entry is removed.
- `refused` accepts any exit status 2 without a report, such as a parse error. A unit test parses every shipped scenario.
- No running 0.1.0 to 0.3.0 brain is upgraded, because those no longer mix with this release.

Every other stage of 0.4.0 has a job in the full run, with the same seeds and sanitizer rules.

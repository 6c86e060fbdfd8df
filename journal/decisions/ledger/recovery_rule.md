# The recovery rule

## Problem

A rolled-back disk looks intact, so every restart is suspect. The design proposed a rule and asked for
it to be model-checked: with `n = 2f + 1`, hear from `f + 1 + min(s, f)` members of which `s` are
recovering, carry incarnation vectors, and drop superseded answers.

## The proposed rule loses data

Dropping superseded answers is not enough when the answers come from recovering members. With five
members and an entry on A, B and C:

1. A loses its disk and starts to ask. D and E answer, without the entry.
2. B loses its disk, and answers A without the entry. B then recovers the entry from C.
3. C loses its disk, and answers A without the entry.
4. A has heard from all five, and finishes without the entry. C can now recover from A, D and E.

At most two members were damaged at any time, and no answer was superseded: B's incarnation did not
change when it finished. The bound "at most f of these answers are from bad disks" holds for one
instant, and the answers were from different instants.

This was found on paper while writing the core, and then confirmed by Spin (`spec/recovery_round.pml`)
and by `RecoveryTest.DoesNotCombineAnswersFromDifferentTimes`.

| Fix | Verdict |
|---|---|
| A member takes a new incarnation when it finishes | Does not help: A need not hear of it |
| Always two rounds with equal incarnations | Correct by argument, but one more phase. Not built |
| Restart the round whenever any incarnation changes | Chosen. Every answer then comes from an incarnation that had started before the round |

## Simplifications

- **The formula has two cases.** A member may count any subset of its answers, so the rule is "a
  majority that is not recovering, or everyone". For even `n`, which occurs during a replacement, half
  of the voters would intersect every majority of this configuration but not of the next one, so it is a
  true majority there too.
- **The target is always the most advanced log heard.** The proposal preferred a leader's log, and named
  the deposed leader as a trap. The maximum of (last term, last index) needs no such case. The model
  fails when it prefers a leader (`WITHOUT_MOST_ADVANCED_LOG`).
- **Bootstrap is not special.** A "first start, trust the disk" flag would let a majority elect before the
  last member is up. But a copy of the disk from before that start would be trusted too. So the first
  election needs all members, and follows within 100 ms of the last one's start.

Rejected: remembering the target as a floor for votes instead of copying the log. It needs no fetch
message, but the member would vote before it has caught up.

## Cost

With three replicas, a restart while another member is down stops the group, although no disk may be
bad. That is the price of tolerating rollback, and the reason why the default is five.

## Model checking

The first model did not finish in a minute with 3 members and 3 restarts, or 5 members and 2.
Restarting interchangeable members in id order cut the states by 1.5 to 3.4 times.

| Members | Terms | Restarts | States |
|---|---|---|---|
| 3 | 2 | 2 | 521,125 |
| 3 | 2 | 3 | 5,944,655 |
| 3 | 3 | 2 | 5,802,600 |
| 5 | 1 | 2 | 3,271,992 |

The failure above needs five members and three restarts, which was out of reach. It has its own model,
without terms, in which only one member's recovery is split into steps.

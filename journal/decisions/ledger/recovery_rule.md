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

## The complete rule of 0.5.0

1. It takes a new **incarnation** number. Every message carries the sender's highest known
   incarnation of each member. A receiver drops messages from superseded incarnations, and forgets
   their votes and acknowledgements. A member that learns of a higher number for itself, from an
   earlier start or a second copy, recovers again.
2. It asks all members, with a fresh nonce. Each syncs the new incarnation, and then answers with its
   term, its last log position and its configuration. The round starts again if any member's
   incarnation changes, so that all answers describe one instant.
3. The round is complete when, in the configuration of the most advanced log heard, either **a
   majority of the voters has answered and is not recovering**, or **all voters have answered** and
   at most half of them have empty disks. In the second case these voters may have been replaced,
   so no later membership record may exist, and most of the configured `replicas` must have
   answered or be former voters in that log. The records must allow the history, and the
   member first asks every configured brain for a later one, for at most 0.5 s after its start. No brain may
   have known a leader in a later term of the same generation, or a commit that every log lacks.
4. It takes the highest term heard, and never votes in that term.
5. It catches up until its synced log is as advanced as the most advanced one heard. The entries
   come from the leader or, if there is none, from the member with that log.

A message can outlive a restart of either side. Any message may raise a term or an incarnation, and show
a later configuration, because those never become false. Everything else counts only if it provably
follows this start:

| Input | Proof |
|---|---|
| A recovery answer | The round's nonce |
| A vote, an acknowledgement, copied entries, a removal notice, an order to campaign, a quorum's start time | The message names the receiver's current incarnation |
| Another generation, to join or to yield to | An answer to the current incarnation. |
| An operator's bootstrap, `declare-lost` or `force-recover` | The request names the start of the brain whose status justified it |

A bootstrapped disk is treated as the oldest possible disk. A new group elects its first leader once
all its members run, and a second bootstrap of a minority loses nothing. An empty disk never
bootstraps. A corrupt disk is set aside and treated as empty.

## Bounds of the models

| Model | Bounds | Rules whose removal is caught |
|---|---|---|
| `recovery.pml` | 3 members with 2 terms and 2 restarts, or 3 terms and 1 restart; 5 members with 1 term and 1 restart. `--deep` adds a restart to each | Recovery itself; its quorum; no vote in the term heard; the most advanced log rather than a leader's; the incarnation vector |
| `recovery.pml`, elections | 5 members with 2 terms and 1 restart: any candidates and no entry, or one candidate and one entry | The discarding of a restarted member's vote |
| `recovery.pml`, one message in flight across restarts | A vote: 3 members, 2 terms, 2 restarts. An append: the same with 1 restart. A recovery answer: the same with 1 term. An acknowledgement: 5 members, 1 term, 1 restart. `--deep` gives each the first bounds | The nonce; the dropping of a superseded incarnation's message |
| `recovery_membership.pml` | Growth from 1 voter to 3, any number of restarts of the first from any older disk, delayed and repeated messages, no terms | Only an answer makes a replica known; the nonce; the membership record; the last entry of a change |
| `recovery_round.pml` | 5 members, any number of restarts, no terms | The restart of a round |
| `lease_handover.pml` | 2 brains, 5 epochs, 2 boots with 2 requests each | The fence; the sequence check; commit before grant; the boot's compare-and-swap; its nonce; the boot count in a grant |

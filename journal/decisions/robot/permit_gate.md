# The permit gate, and arms with contact

The present design is [a safe default and a declared sensor](#a-safe-default-and-a-declared-sensor). The sections
before it describe the two designs that it replaced.

## Problem

The first gate judged the command alone: close once, and after a reopening of 5% never again. On an arm
with friction that failed in three ways. A policy's stray "open" passed and the following "close" did not,
so the fingers ratcheted apart (5 drops of 5). Noise on an open gripper spent the permit. A reset or a
restart set the command to the measured width, and the force fell from 40 N to 2.6 N.

## Options

Only the chosen one was built.

| Option | Assessment |
|---|---|
| Wider thresholds on the command | The ratchet remains once the permit has expired |
| The integrator says when an item is held | Exact, but every existing program would keep dropping items |
| **Infer the item from the measured width** | Chosen. Needs a real width sensor |

The thresholds are reasoned, not measured on hardware. A first-order servo whose error is 2% of the range
advances by 0.5% in 100 ms unless its time constant exceeds 350 ms, so lag is not a stall. Narrowing without
a permit may lead the measurement by 3%, just enough to detect a touch and retreat.

The journal's grip record never decides an outcome, because a stale disk can hold it. It only restores a
command, if the measured width matches, and blocks tasks.

## What the fuzzers found

`permit_fuzz_test.cpp` gives a random policy an endless supply of items. It passed 2,000 seeds
(`PERMIT_LAST_SEED`). It fails within 12 seeds without the release rule, with a permit 1 s too long, or
without the limit on narrowing.

| Found by | Fault | Fix |
|---|---|---|
| That test, seed 92 | The first guess for a release, an opening of 20%, let the fingers drop one item and take a wider one within 500 ms | Unloaded fingers that move 5% have released. The test now assumes that fingers need 11% of clearance to get around a new item: a swap with less cannot be seen in the width |
| `fleetsim fuzz`, 697 | The permit expired with the fingers touching the item. The arm reported a failure, and "a held item can always be held" then let them tighten: a double pick | A failure ends the grip. That alone did not fix the seed, because tightening began in the tick of the report. Such a report now counts as unknown |
| `fleetsim fuzz`, 2021 | A permit expired during the closing. It ended once the fingers were within 2% of their command, and they reached the item's width 70 ms later, in the next task | A permit ends only once the fingers have stopped advancing, or have stalled |
| `fleetsim fuzz`, 9204496 | The stall that turned a light touch into a grip also spent the expired permit, so the arm reported a failure as the grip began to tighten | The permit ends after the tightening |
| `fleetsim fuzz`, 9202279 | With nine requests in flight, a chunk started with open fingers just after another had gripped the item | Unless the plan is opening, a grip opens no further than the chunk's last waypoint. The motion predictor needs the same rule, or the next chunk continues the opening |
| `fleetsim fuzz`, 800189 | A brain continued a chunk that the robot had dropped as late, so the next chunk began at the bin and dropped the item | A release waits until the arm has caught up. That did not fix the seed, because the motion predictor does not model the wait. The brain now splices no chunk that started before the observation |

## A gripper that echoes its command

An echo shows no item, so it could grasp while narrowing, and move any number of items under one permit.

| Option | Assessment |
|---|---|
| Always judge the command alone | Needs no sensor, but forbids narrowing and a second try after a lift |
| Trust a sensor after its first carried item | The first pick of each boot has neither, and a noisy policy may never complete it |
| Compare the measurement with recent commands | A quantized echo and a lagging servo are both within 0.5 mm of one |
| **Assume an echo until the width changes under a constant command, or an item is carried** | Chosen; the only one built. A servo with a 30 ms lag proved itself in its first approach |

The gate's fuzzer passed 1,000 seeds with an 8-bit echo delayed by up to 90 ms, and 1,000 with a sensor.
Three pairs of cases give identical measurements, so no rule can separate them: a sheet of paper and a
grasp that found nothing; for an echo, a lost item followed by a narrower one, and one closing motion; and
without a journal, a held item and half-open fingers. Probing after a restart was rejected, because it
tightens on whatever the fingers touch. Instead a contact is journaled after 10 ms, not 100.

**Wrong guess.** Seed 7219464 dropped an item after two lost chunks, and the splice was suspected. A trace
showed that one chunk closed and reopened the fingers: the toy planner cancelled the grasp when the arm
overshot its arrival tolerance. The next chunk normally hid that.

## What the arm in MuJoCo found

An arm that was blocked for 2 s passed at first, by the luck of its phase: each retry stored up to the full
following-error limit. With blocks of 2.1 to 2.4 s, 2 of 6 releases reached 1.04 and 1.78 rad/s against a
planned 0.8. Retries now use a tenth of the steady limit until the joint moves, and 15 of 15 releases stayed
at or below 0.83 rad/s. A release during the first push needed [another rule](motion_supervision.md#second-review).

Blocking by a very high joint damping dropped the item; blocking by joint friction does not.

## A safe default and a declared sensor

The detection of a sensor guessed, and was wrong in both directions. Once it trusted a width, a 78.5 mm item in an
80 mm gripper and a 2 mm card were invisible: one permit moved two of them, and a restart lost the grip. A 50 mm item
that crept by 20% no longer matched its record, and a restart raised its command from 0 to 43 mm. A width in 1 mm steps
never counted as a sensor's. A width polled at 9 Hz looked like a stall followed by a slip, so 0 of 5 grasps completed.

| Option | Assessment |
|---|---|
| Tune the thresholds | Not built. Each of them has an item or a driver on its other side |
| Trust the width by default | Not built. It allows two items for a driver that echoes or models its fingers |
| Tell a lagging width from a delayed echo | Not built. A driver's model of the fingers lags too |
| Ignore small openings of a presumed grip | Not built. It prevents a ratchet, but a policy that releases by 4% would never release |
| **Judge the command; let only a declared sensor prove that the fingers are empty** | Chosen |

No safe default lets fingers narrow to 55 mm, widen to 61 mm while the arm moves, and then close. For an echo, that
is the trace of moving a 58 mm item and then taking a second one. An undeclared width is used only where a false value
is harmless: to spend a permit after a slip, and to undo an opening that stayed 10% below a width that had moved.

The gate now has 12 constants instead of 23. They are reasoned, not measured on hardware. The three that decide:

| Constant | Reason |
|---|---|
| 2% of the range | The smallest compression that the manual asks of a policy, so also the smallest opening that can release |
| 10% of the range | Above the error of any usable sensor, and the 7.5% of noise that the tests give a policy |
| 100 ms | A servo with a time constant below 350 ms covers a quarter of its error in that time. Progress is relative to the error, so that creep still counts as a stall |

**The journal is written ahead of the permit.** `use_permit` cannot wait for a disk. Making its first call return false
would break callers that call it once. Writing at the request would hide the sync behind the ledger's round trip, but would
interrupt attempts that the ledger never started. So the tick waits for one sync after the permit arrives, and a crash with
an unused permit gives `kInterrupted`.

**A restart no longer compares the width with the record,** since creep and a narrower item measure the same. The price
showed within 15 seeds of the property test: an old copy of the journal closes the fingers on a new item. The test now
exempts that one item. The comparison stays for a reported attempt, where no `kInterrupted` would warn of it.

The property test draws servo lag (to 75 ms), offset and step (to 2 mm), delay (to 100 ms) and polling (to 200 ms) for each
seed, and width (0.2 to 79 mm), compliance (to 40%) and creep (to 5 s) for each item. A new item needs 1% of clearance,
not 11%, but no longer appears within the declared latency plus 100 ms of the previous one.

| Seed | Fault | Fix |
|---|---|---|
| 70 | A restart took a width with a negative offset as its command, which pressed on an item, and the fingers then tightened | It adds the resolution to that width |
| 553 | Narrowing led a coarse width by its resolution plus 2%, which carried an item without a permit | The lead is the resolution, or 2% less the resolution if that is more |
| 850 | With a holding signal and an echo, nothing bounded the force of narrowing, and a restart came before the retreat | Narrowing needs a measured width |
| 957 | A flutter dropped the item, and the fingers closed on a narrower one before the polled width reached their command | Closing 10% past the contact spends the permit |

**Wrong guess.** The recorded command was first updated when it had changed by 4% of the gripping error, to save writes. With
a constant width that error is the whole range, and a restart opened the fingers by 2.7 mm. It is now updated at 0.1% of the
range, at most every 20 ms.

## Chunks that end with the release

Seed 200111268 dropped an item 0.5 s after its grasp, with a permit of 1 s and a horizon of 2 s. The guess was a grip that the
expiry had left too weak. It was wrong: the command reached 38 mm on a 50 mm item, and then opened by up to 2 mm with each chunk.

The expiry stopped the fingers until the contact was detected, and they then overshot their plan. From there each chunk started
wider than the command, and the next request was sent during the correction. The likely feedback is the interpolation of that
velocity between knots that are 180 ms apart. The rule against a wider start used the chunk's final width, which was the release.

| Option | Result |
|---|---|
| Ignore the opening velocity of a chunk that only closes | No effect, because these chunks end open |
| Limit the target to the end of the plan's next closing | No drop on the 27 of 30 seeds of `planned_release_loosens_grip.toml` that had one. It changes 4 of fuzzer seeds 1-100, in which chunks start up to 8 mm wider shortly before the release |
| The same, only without a valid permit, and not in the prediction | The same 27 pass, and those 100 histories are unchanged. Rejected, because those four grips still loosen |

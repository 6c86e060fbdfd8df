# Grippers, motion and recording: the exact rules

The rules at commit b3d2116c, with the thresholds and special cases that [the robot guides](../../../docs/guides/robot_integration.md) leave out. The other entries of this directory have the reasons.

## Outcomes

Report `kPicked` after placing the item, `kFailed` if nothing was moved, and `kUnknown` otherwise; an
operator then resolves the task. A `kFailed` task is run again, so report it only once the fingers can
no longer take the item. After it they cannot tighten on whatever they touch. During a closing, the state becomes `kIdle`
at once, the fingers brake, and the ledger gets this outcome:

| Gripper | Outcome of `kFailed` during a closing |
|---|---|
| With a sensor | `kUnknown` if the fingers touch an item, and otherwise `kFailed`. Keep calling `compute_command` until the sensor shows which, about `latency` + 100 ms after they stop. A shutdown before that reports `kUnknown`, and a crash gives `kInterrupted` |
| Without one | `kUnknown`, if the command has reached a new narrowest width of its grasp in the last 100 ms |

A reported `kUnknown` waits for the sensor too.

An outcome can carry a reason and a result.
A task that is given back goes to another robot, a limited number of times.
The journal also retains recent saved picks for a restore of the ledger, and stays under 10 MiB, or 25 MiB with the largest results.
An outcome is synced to the journal and reported until the ledger has saved it, across restarts. If
the robot loses power between the permit and the journal's sync, and the report has not reached the
ledger, the task becomes `in_doubt` and is not run again. While the journal cannot be written, the robot still
reports outcomes, but takes no new task and returns a new permit unused. The journal's records carry a version and a checksum, and a
torn or corrupt record loses only itself.

## What a gripper may do

A `JointType::kGripper` joint may open in every state, but holds on to an item while another joint is
further from its chunk than 50 ms at `max_velocity`, or while its chunk starts wider but closes before it opens.
Percentages are of the gripper's range.

It closes freely in `kPermitted` and `kGrasping`, in a chunk that was planned with the permit. By default
**every such closing by more than 2% counts as a held item**, because the measured width may be an echo of
the command, or too coarse to show the item. So let the policy command over 2% less than an item's width.

| Event | Default rule |
|---|---|
| The item has moved | Another joint is further from its position at the closing than 10 ms at `max_velocity` |
| It is released | The command opens by more than 2%, unless the measured width has followed the closing and stays 10% above the command. Or fingers that stalled for 600 ms go on to their command |
| The permit is spent | A moved item is released |

Until the release, the fingers may return to their narrowest command in every state. The default does not
fit a policy that narrows the fingers and widens them again while the arm approaches: declare the sensor.
Without a width that shows it, the loss of an item followed by a further closing, onto a narrower item,
looks like one grasp.

**Two grippers.** No sensor shows whether they hold the same item, so by default a permit lets only one of them grasp:
the one with the longest planned closing, until it has released or is known to be empty. A sensor shows that `latency` + 100 ms after
its gripper's last closing of any length; the other gripper waits until then.
A lagging width hides a soft item during an opening. So if a `kWidth` gripper opens while its width is above its command, as it does to release an item, the other one
waits until `latency` + 100 ms after that opening has ended, under the next permit too. A smooth opening can take seconds: end it promptly, or let `permit_duration_s` cover it.
A lost contact can be a sensor's dropout, so a gripper that loses its item blocks the other for the rest of the permit, unless it opens by over 2%.
For a handover or a grasp with both, set
`RobotOptions::grippers_share_item`. Your policy must then close them on one item only, and the first release of a moved item spends the permit.
With either setting, a gripper keeps a moved item until the outcome while the chunk plans a refused closing of another gripper by over 10%, so a
handover does not drop it. That includes a handover after the permit's expiry or a restart, so let `permit_duration_s` cover the handover.

### Declare the sensor

```python
sensor = GripSensor(GripSensorType.WIDTH, resolution=0.001, latency_s=0.17)
gripper = Joint("gripper", JointType.GRIPPER, 0, 0.085, 0.15, 2, grip_sensor=sensor)
```

In C++, set `JointSpecification::grip_sensor`. `resolution` is the largest error of the measured width: its
step, noise and offset together. `latency` is the longest time from a command to the measurement or signal of its
effect, including the driver's polling in both directions.

| `GripSensorType` | You state | A contact is |
|---|---|---|
| `kUndeclared` | Nothing | Presumed, by the default rules |
| `kNone` | The width is no measurement | The same, and the width is ignored |
| `kWidth` | A held item keeps the real fingers more than twice `resolution` above their command | A width that stalls more than `resolution` above the command, for `latency` + 100 ms |
| `kHoldingSignal` | `set_holding_signal(joint_index, is_holding)`, called before each tick, is true while the fingers hold an item | That signal. Until the first call, the default rules apply |

Use the signal for items that are thinner than the width can show. `kWidth` and `kHoldingSignal` add:

- **Narrowing before the permit,** down to `RobotOptions::min_approach_opening` (50%). The command leads the
  measured width so little that it compresses an item by about 2% at most, or twice `resolution`; so `kHoldingSignal` needs
  a measured width too, declared by a `resolution` above 0. After a contact the fingers reopen. A chunk that goes
  below that opening is a grasp, and does not close the gripper at all.
- **Another try** after a closing without a contact, wherever the arm has moved. With `kWidth`, the fingers must also have covered a quarter of their
  distance to the command in each `latency` + 100 ms, because a soft item only slows them.
- **Tightening** on a held item, in every state, if a permitted closing has reached it. After a restart, that also needs an
  open attempt whose record shows the item, and fingers that are no wider; otherwise they keep the recorded command.
- **Flutter.** An item is released only once the signal is false, or the command has been at the item's width
  for 100 ms or is 10% above it, or the fingers close 10% past it. A soft item that does so keeps its grip.

A sensor can miss a grip that lasts less than twice `latency` + 100 ms, and an exchange of two items within
`latency` + 100 ms.

## Resets and restarts

`reset_motion()` and a restart continue the last command of a grip, whatever the measured width is. A grip lasts until the
command has opened to the item, also through a sensor's dropout. Only fingers that something else has opened restart from their
measured width. That is never assumed while a holding signal is true, or for `kNone`. Otherwise it is assumed if:

- They were measured 10% narrower, and are back at or beyond the width from which they closed, within 1% or twice the declared `resolution`.
- At a restart, they are wider than the item was, by twice the declared `resolution` or else by 4%. An item that expands by that
  much while the runtime is down keeps its grip only with a holding signal.

Without a grip, the fingers restart from their measured width, unless that would narrow the last command and is no evidence:
a declared sensor reads the end of the range (0). A reset also ignores a width within 10% of the command, one that is
declared as unmeasured (`kNone`, or `kHoldingSignal` with `resolution` 0), and an undeclared one that has never changed by 2%.

For an unmeasured width, pass the drive's current command in the first tick. If you have none, pass 0: the first command is
then the recorded one, or else fully open. After a failed or interrupted write in an open attempt, 0 is a real command if the driver passed a wider
width at the permit and no such 0 at its previous boot, unless the holding signal is false. An empty file in `/dev/shm` records such a write, until the computer reboots. With `kUndeclared`, a first width of 0 means closed fingers.

The journal records each attempt before its permit can be used, and a closing command within 30 ms and two disk
syncs. After a restart the first command is the recorded one; your drive must hold its last command until then.
`pick_state` is `kInterrupted` unless the fingers have closed and reopened, or an orderly shutdown has returned the
permit:

- `task` is the old attempt, and requests carry it, so the policy can go on to place the item.
- The ledger shows the task as `in_doubt`, and assigns the robot no other.
- `settle_attempt(outcome)` ends this state. `kPicked` counts the pick, `kFailed` runs the task again,
  and `kUnknown` leaves it to an operator. `report_outcome` works too, but refuses `kFailed`.

A grip is not restored if the journal is lost: the measured width alone does not tell an item from
half-open fingers, and closing those would be a grasp without a permit. An old copy of the journal, or one whose disk failed before a reboot, restores its old
command on whatever is between the fingers, except in the two cases above. So open them fully before you boot from such a disk.

## Motion

Every command passes through one limiter, which keeps position, velocity, acceleration and jerk within
`joints`. It adds no lag to a motion that respects them. A joint that its jerk limit holds back catches up
only as the plan slows down. Waypoints are
interpolated with cubic Hermite splines.

| Event | What to call | Effect |
|---|---|---|
| The item or an obstacle moved | `notify_scene_change()`, once `capture_observation` can see the change | The running chunk and those in flight are void, and a request is sent at once. The fallback runs until its chunk starts. |
| Something else moved or stopped the arm | `reset_motion()` | The same, and the command restarts from the measured state; a gripper keeps its grip. Otherwise each command continues the previous command. |
| No valid chunk | Nothing | The joints keep the ratios of their velocities, stop together as soon as their limits allow, and hold. A gripper brakes by itself. A custom `Fallback` can move any joint but a gripper. |

A request tells the policy which motion is already committed. During a fallback that prediction
assumes braking, so after a custom fallback the limiter bridges the difference.

### Timing

Each call advances the motion by exactly one `tick_period`, so a wake-up that is late by less than
0.9 periods does not show in the positions. If your drive has a cycle clock, pass it as the third
argument, `tick_time` (`tick_time_s` in Python). Its intervals then pace the motion, and the real clock
still decides expiry.

After skipped ticks, one call covers up to 4 periods or 20 ms, whichever is longer. Time that is lost in a longer stall is
never made up: the plan continues where it was, and still expires on time.

### When the runtime stops the arm

`get_status().refusal` names the cause, with the joint or tensor. The first three also appear in
`TickOutput::stop_cause`, and each has a counter.

| Cause | Reaction | Motion resumes |
|---|---|---|
| `kInvalidMeasurement`: a value is not finite, or above 1e9 | That tick brakes, without a custom `Fallback`. Three in a row void the chunks. A reset holds the last valid position. Before there is one, the command is empty, and Python raises `ValueError` | With a valid measurement |
| `kFollowingError`: three measurements in a row exceed `max_following_error`. With the default limit, also a joint that was blocked for over 50 ms and then runs faster than the plan | The command moves to the measured state, and the chunks are void. Grippers keep their command. The command does not leave the range for this. The default hold yields only once, and a retry does not yield to the same offset again until the joint has followed its command elsewhere or for 2 s, so that an arm that sags does not sink | With the next chunk. A blocked arm is tried again each time. Until a joint moves, the 0.05 s of its default limit is 0.005 s, except in one retry every 5 s. Watch `following_error_count` to give up |
| `kLoopStall`: no call for 100 ms while the arm moved | The command keeps its position and takes the measured velocity, and the chunks are void | With the next chunk |
| Stale sensor data | The chunks expire, and no request is sent | With a new frame |
| A chunk that does not continue the running plan, or is for an earlier scene | It is dropped whole, and counted in `dropped_chunk_count`, not in `accepted_chunk_count` | With the next chunk |
| A chunk far outside the limits | It is refused whole, and counted in `invalid_chunk_count`. The running chunk stays valid | With a valid chunk |

A position is far outside if it exceeds the range by a tenth of it (a gripper's: by all of it), plus
what `max_velocity` covers from the chunk's start. So is a velocity above 10 times the limit, except
for a gripper's. The limiter absorbs anything less.

### Continuous joints

A `JointType::kContinuous` joint's encoder, and the policy's waypoints for it, may wrap at ±π or at 2π.
The command and the positions that the policy sees never wrap: wrap the command yourself if the drive
needs that. For no range, leave both positions 0, or omit them in Python and in the configuration.
Positions travel in single precision, which resolves 0.5 mrad after 1,000 turns in one direction.

With a range, the first measurement after a start or a reset is shifted by the fewest whole turns that bring it into
the range, or else nearest to it. A range of a turn or more is ambiguous, so start such a joint within the turn that its
encoder reports, or use an encoder that counts turns. A measurement up to 45° beyond such a range is not shifted.
Declare a joint whose encoder never wraps as `kRevolute`.

## Sensor data

A chunk expires one `horizon` after the oldest capture time of its observation, so a frozen camera stops
the arm. An image is opaque data other than text, an array of `uint8` or `uint16` with two or more
dimensions, or any array with two extents of at least 16.

| Tensor | C++ | Python |
|---|---|---|
| With a capture time | Ages from `Tensor::capture_time`, a time of `read_robot_clock()` | Ages from `capture_times_s[name]`, a time of `runtime.read_clock()` |
| An image without one | Ages from when its data first appeared | Ages from the call of `set_observation`. After three different frames in quick succession, the same object with the same data keeps its time |
| Any other tensor without one | Stays valid | Stays valid until it has had ten different values in quick succession. It then ages from each call |
| Floats without one that had noise in each of their first 20 observations | Also ages while it repeats its data and the arm moves | The same |
| A constant, such as a goal image, that must stay valid | `capture_time = RobotTime::max()` | `capture_times_s={name: None}` |

Once a tensor has been an image, an empty frame or a scalar stops the arm, unless the tensor is marked to stay valid.
A list without entries, such as masks of shape (0, H, W), is no empty frame. A camera that is absent from some observations keeps its age.

Give real capture times where you can: they include the sensor's latency, and only they reveal every driver that
repeats its last reading. A frame whose time is more than 50 ms ahead is never
sent: the arm brakes when its chunk expires, `refusal` names the tensor, and the next valid frame resumes control.

## The journal

The runtime creates `journal_path`, `PATH.lock` and, during a rewrite, `PATH.rewrite.tmp`. For a symbolic link, all three
are beside its target. It refuses a text file, and a file that is a mount point: in a container, mount the directory.

| Event | Effect |
|---|---|
| A write fails or is blocked for 1 s, or the disk is read-only | `has_journal_failed`, with the cause in `refusal`. The robot reports its outcomes, and takes no task until a write succeeds |
| The path comes to name another journal, as after a late mount | The same, and that file is not changed. Restart the runtime to read it. If the path names no file or an empty one, the runtime writes its records there |
| Shutdown after a failed write | One more write. If an outcome is then in neither the journal nor the ledger, `stop_runtime` returns an error with its task, and Python's `close` raises `OSError` |
| Another site, robot number or ledger | The records are set aside in the file, in addition to its size limit, and return with their owner. The grip is kept. An open attempt still needs its outcome, which only its owner receives. A restore from before the change lists the robot as `incomplete_journal` |

A journal of an SDK before 0.4.0 names no owner, and belongs to the first that uses it. Start the upgraded robot once
at its old site before you move it. Those SDKs refuse a journal with records that are set aside.

## Recording

A file is named like `site0-robot7-20270108T231500.123456Z-5f0c2a9be1d47763-failed_pick.mcap`, and ends in `.partial` until it
is complete. The hexadecimal part is a hash of the task's id, and is absent without a task. After the clock has stepped back, the
time in a name follows that of the robot's newest file.

| Trigger | When |
|---|---|
| `failed_pick` | The outcome is `kFailed` |
| `doubtful_pick` | The outcome is `kUnknown`, or the runtime is closed during a grasp |
| `following_error` | The runtime stops the arm for a following error |
| `call` | You call `save_recording()`, from any thread |
| `pick` | With `records_picks`: from one horizon before the assignment to the end of the attempt |

The first four are incidents. Their file continues for one second, and a trigger within that second extends it, unless it concerns another task.
Above `max_directory_bytes`, the oldest pick or the oldest incident is deleted, whichever kind takes more space. You may
move complete files away at any time. A crash loses the history and the files in progress.

- `Exchange.model_version` is the `[policy] version` that computed the chunk, or empty.
- The images are bit for bit those that the policy got, from JPEG and from video. Actions are spliced as a brain does before they are compared.
- A replay is open loop: each input, with its state, is the recorded one, whatever the policy returned before.
- Each recorded chunk carries a hash of its input's motion and state. If the rebuilt input differs, for example because the
  brain continued a chunk that the robot never received, `is_exact` is false and the command does not judge that chunk.
- A worker cache is not recorded, but rebuilt, with the brain's refreshes. Inputs are exact from its first refresh in the
  file until a request without a chunk. Whatever a policy keeps across refreshes can still differ.
- Held chunks and unanswered requests are skipped, and so is a request that continues a chunk from before the file. So are the
  first 0.5 s of video at most, and every chunk of a 0.4.0 brain.

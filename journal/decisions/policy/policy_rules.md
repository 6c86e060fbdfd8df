# Policy workers: the exact rules

The rules at commit b3d2116c, with the thresholds and special cases that [the policy guide](../../../docs/guides/policies.md) leaves out. The other entries of this directory have the reasons.

## Isolation

A worker cannot read the memory of the brain or of another worker. It can neither read nor write:

- the secrets directory, the data directory, and the targets of symbolic links in them;
- secrets and data directories beside those or their symbolic links, such as `secrets.old` or
  another brain's `/var/lib/fleetbrain/N`;
- the data directory of any running brain of the same user.

Keep the policy's files outside these. Isolation needs no privilege, and `sudo` does not work in it.

| `fleetbrain brain` | Directories that contain a hidden one, such as `/etc/fleetbrain` and `/etc` | New secrets beside the old ones |
|---|---|---|
| By default | Unchanged | The worker is replaced within about a second, and can read them until then. A later brain's data is hidden from the next worker |
| `--isolate-policy`, as in the systemd unit | Frozen | Never visible |
| `--no-isolate-policy` | Nothing is hidden | Visible |

A frozen directory is read-only to the worker, and keeps the entries that it had when the worker started. Its other
subdirectories are shared as usual. A model file that you replace there is not seen until the worker restarts. If such a
directory is `/tmp`, the worker can still create files in it, which no other process sees.

Where user namespaces are forbidden, as in most containers, the brain uses Landlock (Linux 5.13). The directories are
then always frozen, `/tmp` too, a replaced file in them is unreadable, and the names of hidden files can be listed. With
neither, no worker starts, and `policy_failed` says why.

Copies of the secrets in other locations are not hidden. If a link to such a location is added, the worker is replaced
within about a second. In frozen mode, so it is if a brain starts there.

## openpi

- Row `i` is taken as the state `(i + 1) / action_rate_hz` after the observation. Of the rows that elapse
  before the chunk starts, only those that the arm has covered are skipped, so an arm at rest runs them all. A robot
  whose delay leaves less than one row is refused.
- The protocol cannot pass the committed motion to the model. The chunk continues that motion's position
  and velocity, and tracks the actions within the joints' limits. A difference decays over twice the delay,
  at no more than the actions' own highest speed; a faster correction would oscillate. Time that an arm joint's
  velocity or acceleration limit costs delays all joints, grippers included, whether they open or close.
  A gripper does not wait for travel beyond a joint's range, nor for a first row that the arm only passes through.
  A distance below one step at `max_velocity` can be noise, so it delays only the start of a stroke, and only if three rows agree on it.
- A `threshold` needs `scale` or `action_scale`, whose sign gives its direction.
- A servo's lag and steady error do not accumulate, whether the model plans commands or measured positions.
- Positions of a continuous joint may wrap.
- Actions that are not finite, or far outside a joint's range or velocity limit, are refused. After 1 s
  without finite actions, the worker sends a blank observation and the last one that succeeded, and fails unless one
  of them gets finite actions. It also fails if a task's actions are not finite and none have been since the brain started.
- A reply's map `fleetbrain_outputs` of numbers becomes outputs for the whole chunk. The protocol has no state.
- A robot without a task stops and holds its position, whatever the server answers.
- Most servers have no default prompt. Then a task needs `prompt` in its payload or in the configuration.
  The warm-up and robots without a task need none. A payload's empty or null prompt counts as absent, and any
  other that is not a string is refused.
- A model with a history, such as DreamZero, needs `max_sessions`; a server that announces `needs_session_id` is refused without it.
  Each robot then has its own connection, and a new `session_id` whenever its cache is new.
  The server must free old sessions, as vLLM-Omni does. DreamZero's own server has one history, so it needs `max_sessions = 1`.
  Both are tested only against a stand-in that follows their source.
- A server handles one observation at a time, so `max_batch` is 1, and a worker serves about
  `1 / (inference time * rate_hz)` robots. Lower `control.rate_hz` for a large model. A call must take
  less than about 40% of `horizon_ms`.
- After an error reply the worker sends a blank observation. If that succeeds, the error counts as an
  exception on the robot's input. Otherwise, and after a timeout or a closed connection, the
  worker has failed, and reconnects. A reply that arrives late is never read.
- openpi's server has no TLS and checks no key; a proxy in front of it can do both. `ws://` sends the
  key unencrypted. The two files are relative to the configuration file, and are read for each
  connection.
- Only the worker that uses a host name resolves it, in the background of each connection. It tries every address
  of the last successful lookup. A name that has never resolved fails that worker alone.
- A robot that lacks a configured tensor, or has it in another type or shape, is refused alone. Its
  `refusal` and the log event `policy_refused_request` say what it sent and what is expected.

The servers take only raw arrays, so the brain decodes compressed images for them. Actions must be in joint space.

## Failures

| The policy | Effect |
|---|---|
| Returns `None`, a wrong shape or a value that is not finite | That request is refused. The robot keeps its owner, and nothing runs again |
| Returns waypoints far outside the joints' limits | The robot refuses the chunk. After such chunks for three robots or tasks in a row, the worker runs a known good input. If that chunk is invalid too, or there is no such input, the worker is **corrupt** |
| Raises an exception | The batch is split and run again, on the original inputs, until the failing robots are found. They are refused, and need a trial. So do the robots that are not separated within half of `batch_timeout_ms` |
| Overruns a batch by a fifth of the horizon | The batch's robots need a trial. If no other worker is usable, the brain's robots move to their standbys |
| Exits, exceeds its timeout, or fails on the example input too | The same. The brain logs `policy_failed` and replaces the worker. It checks an idle Python worker every 100 ms, and an idle openpi server every 2 s |

If a task raises and no task of its batch gets a chunk, a Python worker also runs an input of another task that has succeeded,
at most once a second; that task can have finished. If it raises for 2 s while no task succeeds, with the task's message or for three different failures, the worker has
failed. If the next process raises on it too, this check stops for an hour. Set `example_task` if your function skips its model for
idle robots: only the example detects a model that never worked, or that returns invalid values.

A corrupt worker serves no robot, and `/readyz` and `brain list` give the reason. It returns as soon as the known good input gets a valid chunk.
Otherwise it gets robots again after a minute, which doubles each time. It is not restarted.

A **trial** is a batch of one robot, on whichever brain owns it next. One successful trial clears the robot.
After further exceptions or exits, each within 5 minutes of the last, it takes 8 trials, and then 64. Failures that another
robot's quarantine, a SIGTERM or a failed known good input explains do not count. Nor does a worker that the brain
replaces to update its isolation. An input can send SIGTERM too, so the third such end of a robot's batch in a row counts. Before a trial, the worker must have run
an input of the same kind, with a task or without, since the failure. Other robots' batches alternate with trials that are likely to fail.

A failed trial puts the robot in **quarantine**: it stays in its fallback, and no brain runs its inputs. A
trial also fails if it overruns while the brain runs at its normal speed, and either takes
too long for any robot or other robots' inputs do not overrun.
Idle and working robots are compared separately. Overruns with usable chunks count only once a robot has more
of them in a row than the policy's measured rate of stalls explains.

- A quarantine lasts 8 times as long as the failure cost the worker, with a restart of at least 1 s. Each further
  failed trial doubles that, up to 128 times or one hour. After a first slow trial it lasts one period.
- If the robot had a task, it gets one trial as soon as it has lost it. The ledger
  takes back a task that has not started.
- That trial restores its service, also with `idle = "hold"`, but its next task starts with another trial. Three different tasks
  that stop a worker or overrun, without a success with a task between them, quarantine the whole robot.
- A task whose trial has stopped a worker is not retried for twice as long as that worker was down, unless the whole robot is then
  quarantined. After its second such task, the robot gets no task for that long either.
- The quarantine ends if the worker's next warm-up fails, or a known good input on another worker, because the policy is then at fault.
- `fleetbrain robot release SITE N` ends it on every brain, and those two delays. If the trial that follows fails, the next one is twice as long.
- `fleetbrain robot show`, the robot's `refusal` and the log event `robot_quarantined` give the policy's error.
- The other brains learn of it through the site's leader, within about 500 ms. The robot also carries the
  remaining time to its next owner, until its program restarts. A brain that has seen that quarantine end runs a trial instead.
- A brain announces a trial to the robot first. If a failover hides the result, the next slow trial gets the full quarantine. Of several copies of a brain, one runs it.
- A robot that moves while its trial is overdue waits for the result, for 8 times as long as that trial had run.
- [Further rules](../brain/results_across_owners.md) apply to a robot that changes its owner with a request unanswered.

Limits: a robot that another fault moves during its trial can fail a third batch; see also the
known limits. An input that is slow
only now and then, or by less than a fifth of the horizon, counts as load and is not quarantined.

## Damaged JPEG files

A webcam's MJPEG frame may have padding (one repeated byte) between its markers, and may lack its Huffman tables
or its end marker. A file that is corrupt, lacks pixels, exceeds a limit or is not of its declared size refuses only
that robot's request. `get_status().refusal` gives the cause. JPEG has no checksum: damage is detected only if
it leaves an invalid code, too little data or more than a few surplus bytes. Padding in place of pixel data is detected
unless it replaces only a few blocks, the file has several scans, or optimized Huffman tables may encode a smooth area so.

## Automatic rollback

| The new version | Found by |
|---|---|
| Does not load | The first brain, which reloads the old version |
| Crashes, raises, hangs, stalls over four times as often as the old version, or returns unusable chunks to several robots | That brain |
| Takes longer for a batch than `--max-slowdown` allows, or would raise the pool's load above 100% | The median of its brains |
| Fails more attempts, or takes longer for a pick than `--max-slowdown` allows | Each site, once chance cannot explain it |

While at most half of the brains run the version, each canary's standby has the old one, and a failed brain's robots move there at once.
No robot is quarantined for the new version. If the old one fails on the same robot's input too, the rollout continues; otherwise it stops within seconds.
Later, any crash stops it, unless the robot was already in quarantine. An arm that a stopped version refuses leaves it during its attempt.

A failed attempt is a failed grasp, a task given back, a refusal of the policy, or an arm that is unsure. A site needs about 15 attempts
to find a version that fails half of them, and about 1,000 for 4% against 1%. Raise `--min-attempts` for small differences.
A version whose attempts have all failed ends no stage, and stops at 15.
Nothing stops a rollout that is complete.

Sites that share brains advance and stop together. Sites that share none decide for themselves, so run `model rollback` if one has stopped.
Rollouts need ledger version 5.

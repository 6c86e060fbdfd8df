# Review of recording and replay

Model-reviewed. It covers `src/robot/recording`, `InputReplayer`, the export's episodes, `test_recording.py`, and the existing tests that these commits changed.
The MCAP encoder and the dataset writer were not read.

## Found

| Finding | Evidence |
|---|---|
| Files are deleted in the order of their names, which hold the wall time. With a full directory and a clock that has stepped back, each new file deletes the previous new one, and the older ones stay | Seven files with a future date and three calls: only the last call's file survived |
| A worker that fills a superseded input late replaced the input summary of the newer computation, whose replay was then not exact | Found by reading. Fixed, with a test |
| `test_replay.py` finds a logged input by its chunk, and a calibration has the same chunk. A stall during the test can therefore fail it | The same lookup failed in the run below |
| A file does not say that ticks were dropped, and the export repeats the last tick over such a gap | Found by reading |

## Read, without a finding

- The tick's path takes no lock, and `ScriptedCluster` counts its allocations.
- A file that fails is discarded once, also if it fails during a write. A crash's `.partial` file counts toward the limit and is deleted.
- No changed test or check became less strict.

## Run

Three real brains with a Python policy, and one arm with video. Its owner was paused for 0.15, 0.4 and 1.2 s. All 53 exchanges of the recording were exact, and equalled the policy's own log.

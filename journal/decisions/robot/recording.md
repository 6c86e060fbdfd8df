# Recording and replay

A failed pick left an outcome and a reason, but not what the policy saw or what the arm did. The figures of the chosen
design are in [the manual](../../../docs/guides/recording.md#cost). The first two sections and that on a shared directory
were measured on the first version, commit 1cf4112a. Options without a figure were rejected on paper, and not built.

## Off the tick

| Option | Result |
|---|---|
| One overwriting ring, which a writer copies on a trigger | The copy races with the tick, and a pick cannot exceed the ring |
| The session thread drains the ticks | It also runs the integrator's `capture_observation`, which can block |
| One thread for the history and the disk | A slow disk would leave gaps in the next incident's history |
| **Wait-free queues, a collector thread and a writer thread** | Chosen. Files are streamed in segments, so a pick may exceed the buffer |

The copy adds about 0.5 us to a paced tick's median. p99 was 5.2-7.2 us without it and 6.6-15.6 us with it, and p99.9 11-13 us
against 13-32 us; with 800 ticks a run on a loaded host, those tails are a few samples. Back-to-back ticks fill the queue, so
they measure only the drop. The peak resident size after 8 s of 64 KiB observations is 11.1 MiB, against 6.4.

- `ProcessDescriptor` and `sync_directory` hold one process-wide mutex during `open`. With them, the journal would wait for a slow
  recording disk, so the writer uses plain descriptors.
- Each 1 MiB chunk is synced, to bound what a journal sync can queue behind. Writing takes 3 to 8 times as long as one plain
  write and sync of the same bytes (2, 14-17 and 171-192 ms). The share of the syncs was not measured. The slowest rate, 117 MB/s,
  is 70 times what the camera arm of the benchmark produces.
- Deleting the oldest file first would let training picks displace every incident, and deleting picks first would let incidents
  end training for good. The larger group loses its oldest file.
- No compression: it needs another library in the SDK, and large images are JPEG already.
- Foxglove shows only images of its own schemas. A copy would double a file, so the data moves to an image topic and the reader
  puts it back. The files were checked with `@mcap/core` and `protobufjs`, and not in Foxglove itself.

## The same inputs as the brain's

Wrong first guess: the wire messages determine the policy's input. A request omits its committed motion while the arm follows the
previous chunk, the splice delay of a chunk that starts at rest is never sent, and the previous plan's step is state of one brain.

| Option | Result |
|---|---|
| The brain echoes the input's motion | About doubles each chunk on the air |
| Rebuild the input in Python | A second copy of the decoder, the plan chain and the JPEG decoder |
| Link those into the extension module | The wheel builds without the server's libraries |
| **The chunk carries the delay, the step and a hash; a child process runs the brain's code** | Chosen. About 20 bytes a chunk, and only for robots that record |

A system test compares each exact input, field by field, with what the worker logged, across a scene change, a failover and a
file that starts in mid-motion. In the benchmark, 3,595 of 3,596 inputs were exact, and each of those reproduced its chunk's
positions bit for bit. The other one was flagged by its hash, and its cause was not traced.

## Video

A file starts in the middle of a stream, whose first frames refer to pictures from before it.

| Option | Result |
|---|---|
| Record the JPEG that the runtime has made anyway | A replay would get other pixels than the policy did |
| Send a key frame now and then | Recording would cost airtime |
| Keep each request's reference in the history | Three VGA cameras take 1.4 MB a request, which leaves 2.3 s of history |
| **Keep the references that cross a checkpoint, every 0.5 s, and write those that the file cannot give** | Chosen. A file has one to four pictures, and loses at most its first 0.5 s |

The JPEG is recorded too, as a preview, because a viewer cannot follow these references. The replay decodes requests without a chunk as well, since a later frame can refer to one.

## Actions and caches

`Chunk.from_actions` is spliced by the brain, so the replayed chunk goes back to the child process before it is compared. A two-stage policy
would have found an empty cache, and one that was refreshed for each input would differ. The summary therefore has the cache's id and age.

## Finding a task

The ledger does not know the files, and a robot may upload them days later. A name has 64 bits of the task id's hash, so a search
opens no file, and `task trace` can print the pattern. Two failures within a second first shared a file, which only the first task would have found.

## LeRobot

The rows are on a fixed grid, each with the newest answered request's images, as LeRobot's own recorder takes the newest frame. Each episode has its
own files, which both versions allow, so they share one writer. LeRobot could not be installed. The layout was taken from its source at 02e83cc3.

## A shared directory

The writer lists the directory for each MiB, and read every file's size before it matched the name. Beside 100,000 files of
other robots, `save_recording()` took 1.42 s until its file, against 1.10 s in an empty directory; 1 s of that is by design.
Matching first gives 1.21 s (medians of 3, at a load average above 60).

## A failure that is a doubt

The gate turns `kFailed` into `kUnknown` while the fingers tighten on an item, so the trigger comes from the gate and not from
the caller's argument, and waits for the ticks in which the gate decides. Two tests of this failed, both wrongly: tightening needs a contact, and an undeclared sensor shows one only after 0.5 s.

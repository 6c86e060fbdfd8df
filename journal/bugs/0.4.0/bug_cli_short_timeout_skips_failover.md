# With a short timeout the command line tried one brain

**Found by** an independent tester (a model), clients.

**Symptom.** With `--timeout 5` and one paused follower, a third of the commands failed.

**Cause.** The first attempt could use the whole timeout.

**Fix.** If there is another brain, an attempt that starts in the first half of the timeout gets at most half of it. A later one gets
the full time, so a slow site still answers.

**Test.** The case.

**Cost.** A command can take 1.5 times a `--timeout` below 10 s.

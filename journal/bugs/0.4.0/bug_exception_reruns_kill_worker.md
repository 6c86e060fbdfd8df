# The reruns after an exception got the worker killed

- **Found by:** independent tester (a model), policy.
- **Symptom:** 16 of 20 arms had a task that raised. The worker exceeded its timeout, and the other arms spent
  13-17 s in their fallback while the model loaded.
- **Cause:** a batch of n took up to 2n - 1 calls and n calls of the example, under one timeout.
- **Fix:** the example runs at most once for each batch, and once in 2 s for the same exception text.
  A rerun starts only if it should end within half of the timeout.
  The robots that remain are refused, and the brain's trials separate them.
- **Failed attempt:** with an example call after each of the 16 trials, the fallback still lasted 5.8 s.
- **Rejected:** restarting the timeout after each call, which keeps the worker from the other arms for seconds.
- **Tests:** `PythonPolicyTest.RerunsEndBeforeTheBatchTimeout`, and the case `tests/cases/policy/exception_reruns_kill_worker.py`.
- **Cost:** when the time runs out, a healthy robot of that batch loses one request and needs a trial. A policy that
  breaks with the exception that an input has just caused is replaced up to 2 s later.

## The trials that followed

The 16 trials then ran in a row, twice, and cost the other arms 4.3-5.3 s. After a suspect's trial, robots that are no suspects now
go first. Test: `OneWorkerBlameTest.RunOfFailingTrialsDoesNotStarveTheOthers`. Cost: such a run takes up to twice as long.

- **Failed attempt:** deferring every trial left 3.5-4.9 s, because the bystanders of the first batch need trials too.
- **Failed attempt:** taking suspects from the count of failures, which the first quarantine resets for the whole batch.

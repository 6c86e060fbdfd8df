# Faults that no observation tells from ordinary load or bad tasks

- **An input that is slow only at times, or by less than a fifth of the horizon,** is not quarantined. A policy's own stalls give the same times.
  Quarantining after three overruns in a row was tried, and stopped a healthy arm for 3 s ([journal](../decisions/brain/fault_isolation.md#counting-every-failed-batch)).
  An extra 0.15 s cost the other arms 0.39% of fallback.
- **Broken arms can fail a good task beside a healthy arm** that has just failed bad tasks. Until one of them picks, their histories are equal.
  Four rankings took that from 60 of 200 seeds to 1 of 1,000 ([journal](../decisions/ledger/task_retries.md#ranking-arms-for-a-retry)). What remains needs an unlimited wait,
  or more grasps than `max_attempts`.
- **A suspended arm fails its pinned tasks,** which no other arm may take. Holding them would stop a healthy arm that was suspended by chance.
- **A zone's only arm can be suspended,** by tasks without a zone that other arms then pick. Five failures in a row are possible for a healthy arm,
  so no finite test excludes that. Its first trial follows after 15 s, and `robot release` starts one at once. Exempting such an arm was not tried:
  a broken one would fail every task of its zone within seconds, where they now stay queued.

# The simulated arm splits an attempt in two

- **Symptom:** seed 20013280. The trace of an attempt lasted 2228 ms, and the history had no such period with that task.
- **Wrong guess:** an attempt number was issued twice after the recoveries. Attempts are numbered per task, so two tasks can have the same number.
- **Cause:** the arm grasped an item 50 ms after its permit was spent, and got its next task while it carried that item. When it placed the item, the
  runtime rightly refused the report, since the new attempt had no permit. The simulated arm still recorded one tick without a task. That split the
  attempt into periods of 1030 and 1195 ms. The trace was right.
- **Fix:** the arm records the end of an attempt only if the runtime has accepted the report. The checker is unchanged.
- **Tests:** the scenario `late_item_splits_attempt_20013280`. `TraceCheckTest.FindsEachWrongField` covers a wrong duration.

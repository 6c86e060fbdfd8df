# A continuous joint was driven a whole turn out of its range

- **Found by:** independent tester (a model), sdk.
- **Symptom:** a joint with a range of 3 rad each way started at -0.5 rad, read as 5.78, and was driven to -6.28.
- **Cause:** the first measurement was taken as given, and the limiter moved the joint "back" into its range.
- **Fix:** a start or a reset shifts the angle by the fewest turns that reach the range, or come nearest to it. An angle within 0.01 rad of the range
  stays, and so does one that the runtime has seen leave it.
- **Remains:** in a range of a turn or more, one wrapped reading fits several angles. The runtime takes it as given, because an encoder that counts turns reads the same.
- **Cost:** a continuous joint whose encoder does not wrap, and which starts nearer to its range in another turn, gets commands in that turn. Declare it as revolute.
- **Tests:** `WrappedStartTest`, which failed before the fix.
- **Case:** `tests/cases/sdk/continuous_range_wrapped_start.py`.

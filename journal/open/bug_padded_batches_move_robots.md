# Equal brains report unequal capacities if their batch times are padded

- **Symptom:** sweep seeds 213 and 222 exceed their limits of owner changes, with 0.69 and 0.82 for each arm. No promise is violated. Both have held arms, a low load and `batch_times_ms`.
- **Cause:** each brain extrapolates its capacity from the few sizes that it has run, with a linear fit that padded sizes do not follow. In seed 213, equal brains reported
  46 to 143 Hz, mostly with a `capacity_error` of 1-2%. Placement takes that for a difference of speed, and moves robots.
- **[Even batches](../decisions/brain/even_batches.md) made it worse,** because fewer large batches run by chance. Means from virtual time:

  | Deployment | Commit 6ef60a70 | With even batches | Without them where batches of one keep up |
  |---|---|---|---|
  | Seed 213, with 16 other seeds | 0.23; none over the limit | 0.37; 6 over it | 0.33; 2 over it |
  | Seed 222, with 8 seeds | 0.70; all over the limit | 0.85; all | 0.92; all |

  The second column also has the other changes since that commit. The third was not kept.
- **A rule that should fix it:** report the time of a batch of one, which every brain measures, and let placement compare that where the reported capacity is not proven.
- **Test:** `benchmarks/workload_sweep/run.py --seeds 213`.

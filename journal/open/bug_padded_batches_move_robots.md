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
- **Fixed for seed 213:** a brain that has not run its largest size reports the time of a batch of one. If that is within a tenth of the median, placement uses the median capacity of such brains.
  With three other seeds it has 0.02-0.15 changes for each arm, against 0.25-0.54. `mixed_brains` keeps 4.64-4.72 Hz. Three other forms failed:

  | Rule | Result |
  |---|---|
  | The median capacity of all brains | `mixed_brains` fell to 4.1-4.3 Hz, because the two medians came from different halves of the pool |
  | A capacity inversely proportional to the call time | 4.4-4.5 Hz |
  | That, only below half of the proven capacity | Seed 213 had 0.5-1.1 changes, because the capacity jumped between two values |

- **Open for seed 222:** 0.75-1.07, against 0.25 with linear batch times. Probably the brains that have run the largest size report more than the median of those that have not.
  Taking the median of only those was rejected without being built: the first brain to run that size is often a throttled one.
- **Test:** `benchmarks/workload_sweep/run.py --seeds 222`.

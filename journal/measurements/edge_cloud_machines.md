# `edge_cloud` on separate machines

## The question

Does `scenarios/limits/edge_cloud.toml` hold at full size with real processes, with brains that join and leave by themselves, and where
does its time go? One 32-core host had 1.6% late ticks with a tenth of its arms. The fleet has 13 partitions of at most 400 arms, and about 60
brains at the start, so the smallest cluster with slack has 13 machines for the arms and 30 for the brains.

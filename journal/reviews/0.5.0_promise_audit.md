# Promise audit of 0.5.0

## The question for separate machines

Does anything that a client or an arm was told survive real power cuts, which drop unsynced writes: picks, tombstones, takeovers,
rollouts and the arms' own journals? Does it during an upgrade from 0.4.0? One machine cannot answer that, because a killed
process keeps its page cache.

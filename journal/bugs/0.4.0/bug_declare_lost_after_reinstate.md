# `declare-lost` elected no leader among reinstated replicas

- **Found by:** independent tester (a model), operator, in 2 runs of a random procedure.
- **Symptom:** the replicas whose logs had lagged stayed `recovering`, and the command failed after 15 s.
- **Cause:** a store stopped counting as reinstated when it applied an entry of its current term. A lagging replica does that while it copies the
  last entries of the old term. It then saw a later generation in the records, and began a new recovery without the declaration.
- **Fix:** the mark is cleared only while the term has a leader.
- **What failed:** keeping the declaration across a higher own incarnation. A trace showed none in 8 reinstatements, so that change was undone.
- **Test:** the case of this name. **Cost:** none.

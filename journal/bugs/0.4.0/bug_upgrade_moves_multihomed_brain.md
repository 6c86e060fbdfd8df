# An upgrade moved a brain whose name has two addresses

- **Found by:** independent tester (a model), ledger.
- **Symptom:** the upgraded brain never became ready, the next restart lost the quorum, and arms with a released SDK could not boot.
- **Cause:** [an earlier fix](bug_second_address_stops_site.md) sorted a name's addresses. The brain listened on the lowest, but released
  brains and robots use only the resolver's first.
- **Fix:** the resolver's order is kept, and two results are compared as sets.
- **Tests:** the case of this name; `BrainAddressesTest.FirstResultIsSelectedAndARotationChangesNothing`.
- **Cost:** as in the releases, a restarted brain can listen on another address if a DNS server rotates them.

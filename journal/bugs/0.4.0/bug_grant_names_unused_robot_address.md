# Grants carried an address at which the brain did not listen

**Found by** the author (a model), as the remainder of [an earlier fix](bug_second_address_stops_site.md).

**Symptom.** A name that only `robot_address` used gained a second address. Restarted brains listened there, the leader kept granting
the first, and an arm made no pick in 30 s.

**Cause.** Each brain selected an address of that name by itself. Only a peer connection could correct the selection.

**Fix.** A brain whose `robot_address` is a name states its listening address in each peer message. The receiver selects it within 250 ms, if the name has it.

**Rejected, without being built.** Listening on the wildcard address: it opens the port on other networks, and conflicts with a second brain on the host.
Refusing to start: an added DNS record would stop every brain at its next restart.

**Test.** The case of this name.

**Cost.** The address in each peer message of such a brain. A leader that has not resolved the new address yet grants the old one until its next lookup.

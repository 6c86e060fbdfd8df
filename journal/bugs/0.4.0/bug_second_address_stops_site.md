# A second address of the brains' names stopped a site

**Found by** an independent tester (a model).

**Symptom.** After the names gained an IPv6 address, 9 of 9 submissions got 503.

**Cause.** Only the resolver's first result was kept, and it replaced a working address on which the brain still listened.

**Fix.** Every address of a name is kept, and a DNS rotation changes nothing. The selected one stays while the name
has it, also across a reload. A peer connection tries the next after a failed handshake, and only a complete handshake changes the
selection, for the robot address too. A robot's seeds and the command line use all addresses.

**Rejected.** Always preferring IPv4: brains that listen on IPv6 today would move, away from the robots of released SDKs. Changing
the selection after each failure: a partition would put unused addresses into grants.

**Tests.** `tests/config/brain_addresses_test.cpp`, `PeerTransportTest.TriesEachAddressOfAName`, and the case.

**Cost.** An unused address that drops packets adds one `peer_timeout_ms` to a reconnection.

A name that only `robot_address` uses has [a fix of its own](bug_grant_names_unused_robot_address.md).

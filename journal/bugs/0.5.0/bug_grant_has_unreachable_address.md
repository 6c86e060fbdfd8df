# Grants named an address of a multi-homed brain that the arm could not reach

A brain that listens on a wildcard address has every address of its name. The leader wrote the one that it used itself into each
grant, so an arm on another network booted and never got a chunk.

| Option | Verdict |
|---|---|
| Put all addresses into the grant | Not built. Released SDKs would ignore them |
| The address nearest to the robot's source address | Not built. A robot behind a router is near to none |
| The leader tries the next address when a grant that was never used fails, and otherwise keeps to the network of the owner's | Chosen. A lease's fingerprint already records the address, so the choice survives a reboot and a change of leader |

Test: `tests/cases/access/grant_has_unreachable_address.py`.

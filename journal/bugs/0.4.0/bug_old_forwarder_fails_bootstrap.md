# `ledger bootstrap` failed through an old brain

See [the bulk resolution](bug_old_forwarder_fails_bulk_resolution.md), which has the same finder, cause, fix and tests.

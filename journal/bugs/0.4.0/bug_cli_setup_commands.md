# `init` spread one host over racks, and `config check` warned about its own limit

**Found by** a review of the guides (a model).

**How it showed.** With two brains on each of three hosts, two of three replicas were on one host. `config check` warned
about the open file limit of its own shell.

**Cause.** Racks were assigned to brains in turn. The check created an HTTP server with the configured `max_connections`.

**Fix.** A host's brains share its rack, unless the cluster has one host. The check's server has one connection.

**Tests.** `tests/system/test_cli_setup.py`.

**Cost.** None. Existing configuration files keep their racks.

# The documented renewal locked out the Python client

**Found by** an independent tester (a model), access. With the old and the new certificate in its trusted file, the client
raised "self-signed certificate".

**Cause.** All certificates from `fleetbrain init` have one subject, and had no authority key identifier, so OpenSSL took the
first in the file for the issuer.

**Fix.** New certificates have that identifier, which serves every client. For those of earlier releases, the Python client
trusts each certificate of `ca_file` by itself, as the command line does.

**Tests.** `test_trusted_file_may_hold_the_old_and_the_new_certificate`, `tests/cases/access/renewed_certificate_not_trusted.py`.

**Cost.** An intermediate authority in `ca_file` is now trusted without its root.

# `init` put an IPv6 host into the certificate as a DNS name

**Found by** an independent tester (a model), operator.

**How it showed.** The certificate had `DNS:[::1]`.

**Cause.** The brackets were passed to `inet_pton`.

**Fix.** They are removed first.

**Tests.** `tests/system/test_cli_setup.py`, `tests/cases/operator/certificate_omits_ipv6_address.py`.

**Cost.** None. Existing certificates stay as they are.

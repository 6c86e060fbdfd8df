# `check-restart` ignored a site that the caller's file lacked

**Found by** an independent tester (a model), recovery.

**Symptom.** It approved the restart of a site's only replica.

**Cause.** It visited only the sites of the local file.

**Fix.** It also checks each site that a brain reports. A member that the file lacks counts as not working.

**Tests.** `test_checks_a_site_that_the_callers_configuration_lacks`, and the case of this name.

**Cost.** None.

# The arms of a removed site stayed served, and blocked every drain

**Found by** an independent tester (a model), operator. The case is `tests/cases/operator/removed_site_robots_stay_served.py`.

**Cause.** A grant does not expire, and a brain derives a robot's key for any site id. Without a ledger, nothing could disable or move those arms.

**Fix.** A brain rejects the packets of every site that its configuration lacks.

**Test.** `RequestHandlingTest.RejectsARobotWhoseSiteIsNotConfigured`, and the case. **Cost.** A site that is removed by mistake loses cloud control at the reload.

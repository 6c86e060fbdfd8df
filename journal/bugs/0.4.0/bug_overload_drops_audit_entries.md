# An overloaded leader dropped audit entries

- **Found by:** independent tester (a model), record.
- **Symptom:** 16 of 48 drains, resumes and reloads that got 200 never appeared in the audit log.
- **Cause:** their entries shared the admission queue of small requests, and nobody repeated a refused one.
- **Fix:** like the other administrative requests, they are exempt from admission.
- **Tests:** `RequestCostTest.AuditEntryOfAFinishedActionIsExemptFromAdmission`, and the case of this name.
- **Cost:** an admin token can add entries without that bound.

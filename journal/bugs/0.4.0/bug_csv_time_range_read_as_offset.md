# A time range and a signed shortened number in a CSV file were accepted

**Found by** an independent tester (a model), as leads from reading.

**Symptom.** `2027-01-02 14:00-16:00` was 14:00 at a UTC offset of -16 hours. `-1.2E+11` was accepted, although `1.2E+11` was refused.

**Cause.** The default patterns accept any offset after the minutes, and the test for scientific notation allowed no sign.

**Fix.** Without `--date-format`, a negative offset needs seconds or a `T`, and at most 12 hours. The test skips a sign.

**Test.** `test_ambiguous_file_names_its_cause`.

**Cost.** `2027-01-02 14:00-05:00` is now refused. `08:00:00-10:00` is a valid time with an offset, and is still read as one.

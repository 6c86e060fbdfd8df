# A reinstated ledger lost to the history that it had replaced

- **Found by:** independent tester (a model), recovery.
- **Symptom:** at the next power cut, the reinstated replicas quarantined their stores. 20 of 20 accepted tasks were gone.
- **Cause:** a reinstatement raises only the state's generation, and Raft ordered histories by their terms.
- **Fix:** messages carry the state's generation if it is the higher one, and it orders histories (`HistoryRank`).
- **Rejected on paper:** new terms at a reinstatement. The first leader would become the only voter, and the other members, still a
  majority in the old terms, could elect a leader with precedence over it.
- **Tests:** `tests/cases/recovery/reinstated_history_displaced.py`, `tests/system/test_history_records.py` (with shared and separate secrets).
- **Cost:** one optional message field. Brains of earlier releases still compare only terms.

# An isolated worker saw secrets beside a symbolic link

- **Found by:** independent tester (a model), policy.
- **Symptom:** with `secrets` or the data directory as a symbolic link, the worker opened `secrets.old` and another
  brain's data directory.
- **Cause:** only the siblings of the link's target were listed.
- **Fix:** the link's siblings are listed too, and its parent is rebuilt in the worker's view like the target's,
  which hides later siblings.
- **Tests:** `IsolatedFileSystemTest.SiblingsOfLinkedDirectoriesAreHidden` failed without the fix. The case is
  `tests/cases/policy/isolation_linked_directory_siblings.py`.
- **Cost:** as with a plain directory, the worker cannot create entries in the link's parent.

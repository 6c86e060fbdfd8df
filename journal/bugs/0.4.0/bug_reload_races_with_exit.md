# A reload could read destroyed tables while the brain exited

- **Found by:** ThreadSanitizer, in `ConfigReloaderTest.DestructorDoesNotWaitForABlockedRead`. No release had this bug.
- **Cause:** the reload's thread was detached so that a stop need not wait for the resolver. It parsed the file without a lock,
  using static tables that the exit destroys.
- **Fix:** only the read of the file and the lookup of names run without the lock that the destructor takes.
- **Test:** that test, in the `tsan` stage.
- **Cost:** a stop still waits if a malformed address sends the parser to the resolver.

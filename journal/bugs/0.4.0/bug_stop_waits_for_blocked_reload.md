# A graceful stop waited for a reload that was blocked in the resolver

- **Found by:** [code review](../../reviews/server_review.md) (a model).
- **Symptom:** the process outlived its drain by the resolver's timeouts.
- **Cause:** the reloader's destructor joined the reading thread, and `getaddrinfo` cannot be interrupted.
- **Fix:** the thread is detached. After the configuration file, it continues only if the reloader still exists.
- **Test:** `ConfigReloaderTest.DestructorDoesNotWaitForABlockedRead`.
- **Cost:** one thread start for each reload.

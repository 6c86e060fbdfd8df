# Other local users could read the ledger

- **Found by:** an author (a model), reviewing the known limits of security.
- **Symptom:** outside the systemd unit, a new data directory had mode 0755 and its files 0644, although a backup has 0600.
- **Cause:** `create_durable_directory` used the default mode.
- **Fix:** it creates the data directory and each store with mode 0700. An existing directory keeps the mode that its owner chose.
- **Test:** `FileTest.OnlyTheOwnerCanEnterANewDurableDirectory`.
- **Cost:** a backup agent that copies the files must run as the brain's user.

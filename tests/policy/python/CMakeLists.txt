# A brain that another test starts would stop the worker of an IsolatedFileSystemTest.
fleetbrain_add_test(python_policy fleetbrain::python_policy SERIAL IsolatedFileSystemTest.*)

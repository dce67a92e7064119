# A spool in an existing directory was readable by every user

An independent, model-run test of the clients created the spool's directory beforehand, as an installer does. The records were in files of mode 0644, because only a new directory was made private.

`FileSystemDisk` now creates its files with mode 0600, on nodes too. Changing the directory's mode would fail where the client does not own it. Existing files keep their mode until they are sent and deleted.

`SpoolAccidentTest.createsOwnerOnlyFilesInAnExistingDirectory` shows it.

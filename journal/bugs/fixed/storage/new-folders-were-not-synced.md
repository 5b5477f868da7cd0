# New folders were not synced into their parents

**How it showed.** It was found by reading. On a file system other than ext4, a power cut could take a new data folder, the archives' folder or a backup with all the synced files in it.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Only the files, and the folders that hold them, were synced.

**Fix.** `durable.MkdirAll` syncs each new folder into its parent.

**Test.** `TestEachNewFolderIsSyncedIntoItsParent` checks the order of the calls. No test cuts the power on such a file system.

# L29: new folders' names were not synced

**How it showed.** A first start made up to four levels of folders, and synced none of the upper names. Found by a review of the design. The test shows the missing calls. No real power cut was made (J82).

**Cause.** `mkdir(parents=True)`.

**Fix.** `make_folder` syncs the parent of each folder that it makes. `run`, each node's own folder and etcd's folders use it.

**Tests.** `test_the_name_of_every_new_folder_is_synced`.

**Cost.** A few syncs, at a first start.

# L31: changing between the two kinds of unit started empty stores

**How it showed.** A role's unit keeps data in `/var/lib/weightrelay/NAME`, and that of `run` in `/var/lib/weightrelay/FOLDER/NAME`. It was a lead of an independent test of the operator's tools, and the test below proved it.

**Cause.** Each unit has its own root. Both are released, so neither can simply change.

**Fix.** A store or relay whose folder is empty looks in the other place. If this cluster's data is there, and no node has it locked, it renames that folder. `run`'s etcd and a lab's own are different clusters, so that change takes `own_etcd` or `restore`, and the stores refuse an empty log until then.

**Tests.** `test_stores_keep_their_versions_from_one_kind_of_unit_to_the_other`.

**Cost.** None.

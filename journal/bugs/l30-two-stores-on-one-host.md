# Two stores that rest on one machine counted as two copies (L30, K2)

Found by a review of the documents. There are four cases.

| The stores | Verdict |
|---|---|
| are pods on one Kubernetes node, each with its volume | Refuted. They share a kernel, and so a boot id, and count once (`test_two_stores_on_one_machine_are_not_enough_to_publish`). The manifest also keeps them apart. |
| have their data on one NFS or SMB server | Real, and fixed. A store names that server's address beside its boot id, and stores that share either count once. |
| are virtual machines of one host | No fix. A hypervisor hides its host from the guest, and can move a running guest to another. So two guests see the same on one host as on two, and refusing all guests would refuse every cloud. |
| have block volumes that one machine serves | No fix, for the same reason: the guest sees a local disk. |

**Test.** `test_stores_whose_data_is_on_one_file_server_are_one_copy`, on a table of mounts. No real file server was run.

**Cost.** Stores on one filer that is itself replicated must each be given a `machine`.

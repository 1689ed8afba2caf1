# A rotation cut a cluster off from a shared etcd

**How it showed.** After `rotate trust`, no store reached an etcd whose certificate was another cluster's. Found by an independent test of the operator's tools.

**Cause.** `trust/etcd-ca.pem` was written from this cluster's generations alone, though the manual has the operator add to it.

**Fix.** Certificates in that file that are from none of our generations stay.

**Tests.** `test_a_rotation_keeps_the_authority_of_a_shared_etcd_and_drops_its_own`.

**Cost.** None.

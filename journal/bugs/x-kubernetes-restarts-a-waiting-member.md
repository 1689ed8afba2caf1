# Kubernetes would restart a member of etcd that waited for another

Found by reading the manifests, and not run: nothing here has run on Kubernetes.

**Cause.** The startup probe allowed 5 minutes, and [the guard](l26-own-etcd-on-an-old-disk.md) waits for as long as the third member is away.
Each restart deletes the operator's permit. And with pauses of up to 5 minutes between restarts, two members would often not be up together.

**Fix.** That probe never gives up. The liveness probe takes over once etcd answers.

**Test.** `test_a_member_of_etcd_may_wait_for_the_others_for_years`, which reads the manifest.

**Cost.** An etcd that hangs before it first listens is not restarted. Its pod stays unready, and `status` reports it.

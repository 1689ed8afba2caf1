# H32: a member of etcd couldn't join with a proxy, a second address, or five members

**How it showed.** With `https_proxy` set, etcd sent its peers' traffic to the proxy. A spare that had the listed address as its second was turned away. Found by an independent test of the operator's tools.

**Cause.** etcd got all of `run`'s environment. And it admits a peer only if the connection's source address is in the certificate.

**Fix.** etcd alone gets no `*_proxy`. Its check of the source address is off: only etcd's own authority signs the certificates that it admits. Five members are mended by [L27](l27-sound-member-erased.md).

**Tests.** `test_etcd_gets_no_proxy_and_the_nodes_keep_theirs` and `test_a_peer_may_call_from_an_address_that_no_certificate_names`.

**Cost.** A certificate for etcd opens the peer port from any address, as it already did the client port. The flag has another name from 3.6 on, which has not been run.

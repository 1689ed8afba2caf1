"""The version log in etcd, and how a node tells that it has gone backwards."""

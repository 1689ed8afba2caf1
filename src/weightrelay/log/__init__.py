"""The version log in etcd, and how a node notices that it has gone backwards."""

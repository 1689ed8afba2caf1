"""Where versions are kept: disks, S3, etcd and files, and how bits are rebuilt from them."""

"""Where versions are kept, on disks and in S3, and how bits are rebuilt from them."""

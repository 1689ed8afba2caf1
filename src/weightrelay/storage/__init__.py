"""This package stores versions on disks and in S3, and rebuilds weights from them."""

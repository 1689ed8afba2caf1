"""A cluster's certificates and signing keys. See docs/security.md."""

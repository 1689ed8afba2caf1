"""The one place that says which release this is."""

RELEASE = "0.1.0"

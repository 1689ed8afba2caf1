"""Block-scaled FP8, made as a version is published. See docs/fp8.md."""

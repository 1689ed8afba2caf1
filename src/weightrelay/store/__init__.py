"""A store keeps pieces durable, signs reads of the log, compacts keyframes and repairs copies."""

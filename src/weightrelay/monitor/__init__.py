"""Shows the fleet to people and to Prometheus. Nothing else depends on it."""

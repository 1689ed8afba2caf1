"""What every process has: a clock, tasks, threads, a logger, metrics and a way to stop."""

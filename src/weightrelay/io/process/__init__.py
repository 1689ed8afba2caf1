"""What every process has: a clock, threads, tasks, a logger and metrics."""

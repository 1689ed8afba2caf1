"""The store: keeps pieces safe, answers for the log, compacts keyframes and repairs lost copies."""

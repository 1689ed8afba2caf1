"""How a version spreads through a region: a simulator, and the real runs that keep it honest."""

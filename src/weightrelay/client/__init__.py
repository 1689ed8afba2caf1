"""What a program that asks workers for rollouts uses."""

"""Measures how soon a worker serves after it starts."""

"""Checks a host before it joins, and changes nothing on it."""

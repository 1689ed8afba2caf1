"""This package moves pieces between nodes: a `Fetcher` subscribes to other nodes' `Uploader`s.

The messages are in `protocol/announcements.py`, and the decisions in `protocol/scheduler.py`.
"""

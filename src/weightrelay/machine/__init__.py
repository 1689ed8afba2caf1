"""One machine of a real cluster, for `init` and `run`. See journal/one-command.md.

`folders` writes and reads what each machine is given. `roles` finds what a folder has to run, and
the `supervisor` keeps that running. `membership` decides how a member of etcd may start.
`processes` starts the children, and the `janitor` cleans up after them if their parent is killed.
"""

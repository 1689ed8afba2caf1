"""The operator's changes to the version log.

`rollback` publishes an earlier version's weights again. `restore` rebuilds a lost log from the
stores, with the help of `restore_survey`, `restore_plan` and `used_numbers`. `branches` lists and
releases the commits that the stores have set aside.
"""

# L25: `data_root = "~/wr"` put the data inside the machine's folder

**How it showed.** The pieces landed in `FOLDER/~/wr`, which replacing the folder erases. Found by an independent test of the operator's tools.

**Cause.** The path was joined to the file's folder before `~` was expanded. Any relative `data_root` or `data_dir` did the same.

**Fix.** `Cluster.path_of` expands `~` in every path of the file, and `--data-root` goes the same way. `run` refuses data inside its folder. If a folder that is really named `~` holds the path, the node names it and doesn't start, since it would otherwise start empty.

**Tests.** `test_a_tilde_is_the_home_…` and `test_no_data_goes_inside_the_folder_that_operators_replace`.

**Cost.** Whoever had such a path moves the data once.

"""Llama 70B at its real size, or some of its layers, on separate machines that you start and shape.

    plan     once, with a list of the machines: writes cluster.toml, the keys and plan.json
    run      on every machine, each with a copy of that folder
    report   on the records, gathered in one folder

`run` starts the machine's nodes, and all machines then keep step through a barrier. So a version
is made, and the hosts' bytes are checked, only between the times that are measured.
See full-size.md, three-stores.md and three-regions.md in journal/.
"""

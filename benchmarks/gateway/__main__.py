import signal

import typer

from benchmarks.gateway import latency, policies

signal.signal(signal.SIGTERM, signal.default_int_handler)
app = typer.Typer(add_completion=False)
app.command("latency")(latency.main)
app.command("policies")(policies.main)
app()

import asyncio

from weightrelay.cli.options import Config
from weightrelay.config import load_cluster
from weightrelay.operations.rollback import unhold


def run(config: Config) -> None:
    """Let trainers publish again after a rollback. Give them a good checkpoint first."""
    if hold := asyncio.run(unhold(load_cluster(config))):
        print(f"lifted the hold of rollback {hold}: the next publisher that is opened may publish")
    else:
        print("no rollback holds publishing back")

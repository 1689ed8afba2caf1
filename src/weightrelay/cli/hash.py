from weightrelay.cli.bar import showing_progress
from weightrelay.cli.options import Threads, WeightsPath, Whole
from weightrelay.files import deltafile


def run(
    path: WeightsPath,
    threads: Threads = None,
    whole: Whole = False,
) -> None:
    """Print the hash of some weights. It doesn't depend on how they are laid out in files."""
    with showing_progress():
        found = deltafile.hash_files(path, threads, whole=whole)
    print(found)

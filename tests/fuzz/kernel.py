"""Builds kernel.c with AddressSanitizer, UndefinedBehaviorSanitizer and libFuzzer, and runs it.

It needs clang. A failing input is left in build/fuzz/kernel, and `fuzzer FILE` there runs it again.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

FOLDER = Path("build/fuzz/kernel")
SOURCES = FOLDER / "sources"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--jobs", type=int, default=max(2, len(os.sched_getaffinity(0))))
    options, _ = parser.parse_known_args()  # `make fuzz` gives this guided.py's options too.
    build()
    with ThreadPoolExecutor(options.jobs) as pool:
        work = partial(launch, seconds=options.seconds)
        sys.exit(not all(list(pool.map(work, range(options.jobs)))))


def add_gaps(struct: str, path: str) -> list[str]:
    """Follows each array with a gap to poison: a sanitizer sees no overrun within one struct."""
    pattern = re.compile(r"typedef struct \{[^{}]*\} " + struct + ";")
    for header in SOURCES.glob("*.h"):
        if found := pattern.search(text := header.read_text()):
            array = re.compile(r"(\w+)\[.*\];")
            spaced = array.sub(r"\g<0> byte after_\1[256]; uint64_t aligned_\1;", found[0])
            header.write_text(text.replace(found[0], spaced))
            gaps = [f"{path}after_{name}" for name in array.findall(found[0])]
            for inner, name in re.findall(r"^    ([A-Z]\w+) (\w+);", found[0], re.MULTILINE):
                gaps += add_gaps(inner, f"{path}{name}.")
            return gaps
    return []


def build() -> None:
    shutil.rmtree(SOURCES, ignore_errors=True)
    shutil.copytree(
        "src/weightrelay/codec/kernel", SOURCES, ignore=shutil.ignore_patterns("module*")
    )
    gaps = add_gaps("Scratch", "")
    assert "classes.after_spills" in gaps
    (SOURCES / "gaps.h").write_text("".join(f"GAP({gap})\n" for gap in gaps))
    flags = ["-fsanitize=address,undefined,fuzzer", "-fno-sanitize-recover=all", "-O2", "-g"]
    flags += ["-fno-sanitize-coverage=trace-cmp", "-ffp-contract=off", f"-I{SOURCES}"]
    sources = [Path(__file__).with_suffix(".c"), *SOURCES.glob("*.c")]
    subprocess.run(["clang", *flags, *sources, "-o", FOLDER / "fuzzer"], check=True)


def launch(job: int, seconds: int) -> bool:
    """Whole chunks are what fills the scratch. They are slow, so they get jobs of their own."""
    name, env = ("whole", {"WHOLE_CHUNKS": "1"}) if job % 3 == 1 else ("small", {})
    corpus, log = FOLDER / name, FOLDER / f"{job}.log"
    corpus.mkdir(exist_ok=True)
    flags = [f"-max_total_time={seconds}", "-timeout=60", "-max_len=512", "-len_control=0"]
    flags += ["-print_final_stats=1", f"-artifact_prefix={corpus}-"]
    with log.open("w") as out:
        command = [str(FOLDER / "fuzzer"), *flags, str(corpus)]
        failed = subprocess.run(command, env=os.environ | env, stderr=out, check=False).returncode
    runs = re.findall(r"executed_units: ([0-9]+)", log.read_text(errors="replace")) or ["0"]
    print(f"kernel, {name:10} {runs[-1]:>9} inputs  {f'FAILED: see {log}' if failed else 'ok'}")
    return not failed


if __name__ == "__main__":
    main()

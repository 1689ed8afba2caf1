"""Builds pump.c with sanitizers and libFuzzer, and runs it.

It needs clang. A failing input is left in build/fuzz/pump, and `fuzzer FILE` there runs it again.
"""

import argparse
import subprocess
from pathlib import Path

import weightrelay.net

FOLDER = Path("build/fuzz/pump")
SANITIZERS = ("address,undefined", "thread")
NATIVE = Path(weightrelay.net.__file__).with_name("native")


def flags_for(sanitizers: str) -> list[str]:
    return [f"-fsanitize={sanitizers}", "-fno-sanitize-recover=all", "-O1", "-g", "-pthread"]


def build(compiler: str, sanitizers: str, program: Path, *flags: str) -> None:
    sources = [Path(__file__).with_suffix(".c"), *{*NATIVE.glob("*.c")} - {NATIVE / "module.c"}]
    flags += (*flags_for(sanitizers), f"-I{NATIVE}")
    subprocess.run([compiler, *flags, *sources, "-o", program], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=60)
    options, _ = parser.parse_known_args()  # `make fuzz` gives this the others' options too.
    (corpus := FOLDER / "corpus").mkdir(parents=True, exist_ok=True)
    memory, threads = SANITIZERS
    build("clang", f"{memory},fuzzer", FOLDER / "fuzzer")
    flags = [f"-max_total_time={options.seconds}", "-timeout=60", "-max_len=256"]
    flags += ["-verbosity=0", "-print_final_stats=1", f"-artifact_prefix={FOLDER}/"]
    subprocess.run([FOLDER / "fuzzer", *flags, corpus], check=True)
    # libFuzzer's own counters race, so this one gets unguided inputs.
    build("clang", threads, FOLDER / "racer", f"-DRANDOM_INPUTS={50 * options.seconds}")
    subprocess.run([FOLDER / "racer"], check=True)


if __name__ == "__main__":
    main()

"""The C modules: the codec's kernel and the pump. Everything else is in pyproject.toml."""

from pathlib import Path

from setuptools import Extension, setup

KERNEL = Path("src/weightrelay/codec/kernel")
PUMP = Path("src/weightrelay/net/native")

setup(
    ext_modules=[
        Extension(
            "weightrelay.codec._kernel",
            sources=sorted(map(str, KERNEL.glob("*.c"))),
            depends=sorted(map(str, KERNEL.glob("*.h"))),
            define_macros=[("Py_LIMITED_API", "0x030B0000")],
            py_limited_api=True,
            # Given AVX2, gcc packs the rANS states into vectors, which halves their speed.
            extra_compile_args=[
                "-O3",
                "-fno-tree-slp-vectorize",
                "-fvisibility=hidden",
                "-ffp-contract=off",
            ],
        ),
        Extension(
            "weightrelay.net._pump",
            sources=sorted(map(str, PUMP.glob("*.c"))),
            depends=sorted(map(str, PUMP.glob("*.h"))),
            define_macros=[("Py_LIMITED_API", "0x030B0000")],
            py_limited_api=True,
            extra_compile_args=["-O2", "-fvisibility=hidden", "-fstack-protector-strong"],
        ),
    ],
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)

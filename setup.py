"""Builds each `_name.c` in the package as a native module. The rest is in pyproject.toml."""

from pathlib import Path

from setuptools import Extension, setup

setup(
    ext_modules=[
        Extension(
            ".".join(source.relative_to("src").with_suffix("").parts),
            [str(source)],
            depends=[str(header) for header in Path("src").rglob("*.h")],
            # Fused multiply-add would make results differ between processors.
            extra_compile_args=["-O3", "-ffp-contract=off", "-fno-math-errno"],
        )
        for source in sorted(Path("src").rglob("_*.c"))
    ]
)

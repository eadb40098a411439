"""Builds the native module with the project's own CMake files."""

import os
import re
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup  # type: ignore[import]
from setuptools.command.build_ext import build_ext  # type: ignore[import]

PROJECT = Path(__file__).resolve().parent.parent


class BuildWithCMake(build_ext):  # type: ignore[misc]
    def compile(self) -> Path:
        build = Path(self.build_temp).resolve()
        settings = ["-DKESTREL_TERMINAL_ONLY=ON", f"-DPython_EXECUTABLE={sys.executable}"]
        subprocess.run(["cmake", "-S", PROJECT, "-B", build, "-G", "Ninja", *settings], check=True)
        subprocess.run(["cmake", "--build", build, "--target", "kestrel_python"], check=True)
        return build

    def build_extension(self, extension: Extension) -> None:
        build = Path(os.environ.get("KESTREL_BUILT") or self.compile())  # `make package` has built it.
        module = Path(self.get_ext_fullpath(extension.name))
        os.makedirs(module.parent, exist_ok=True)
        self.copy_file(str(build / "python" / "kestrel" / module.name), str(module))


setup(
    version=re.findall(r"project\(kestrel VERSION (\S+)", (PROJECT / "CMakeLists.txt").read_text())[0],
    ext_modules=[Extension("kestrel._native", sources=[])],
    cmdclass={"build_ext": BuildWithCMake},
)

"""Builds the extension module fleetbrain.robot for the installing interpreter."""

import importlib.util
import os
import shutil
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup  # type: ignore[import]
from setuptools.command.build_ext import build_ext  # type: ignore[import]

PROJECT_DIRECTORY = Path(__file__).resolve().parent
MAX_LOG_CHARACTERS = 2000


def compile_module(build_directory: Path) -> None:
    """Runs the SDK-only CMake build of the checkout that holds this file."""
    options = ["-DFLEETBRAIN_SDK_ONLY=ON", "-DFLEETBRAIN_BUILD_PYTHON=ON", "-DBUILD_TESTING=OFF",
               "-DCMAKE_BUILD_TYPE=Release", "--compile-no-warning-as-error",
               f"-DPython_EXECUTABLE={sys.executable}"]
    if importlib.util.find_spec("pybind11"):
        options.append(f"-Dpybind11_DIR={importlib.import_module('pybind11').get_cmake_dir()}")
    job_count = os.cpu_count() or 1
    for arguments in (["-S", str(PROJECT_DIRECTORY.parent), "-B", str(build_directory), *options],
                      ["--build", str(build_directory), "--target", "python_robot",
                       "--parallel", str(job_count)]):
        subprocess.check_output(["cmake", *arguments], stderr=subprocess.STDOUT, text=True)


class CmakeBuild(build_ext):  # type: ignore[misc]
    """Without a toolchain, the client and the policy worker still install, and importing
    fleetbrain.robot raises the build's error."""

    def build_extension(self, ext: Extension) -> None:
        module_path = Path(self.get_ext_fullpath(ext.name))
        module_path.parent.mkdir(parents=True, exist_ok=True)
        build_directory = Path(self.build_temp).resolve()
        try:
            compile_module(build_directory)
        except (OSError, subprocess.CalledProcessError) as error:
            message = ("fleetbrain.robot was not built. On Linux, install g++, cmake, make, "
                       "pkg-config, protobuf-compiler, libprotobuf-dev, libsodium-dev, "
                       "libturbojpeg0-dev, libvpx-dev, zlib1g-dev and python3-dev, and reinstall "
                       "the package. The build failed with:\n" +
                       getattr(error, "output", str(error))[-MAX_LOG_CHARACTERS:])
            print(message, file=sys.stderr)
            module_path.with_name("robot.py").write_text(f"raise ImportError({message!r})\n")
        else:
            shutil.copy(build_directory / "python/fleetbrain" / module_path.name, module_path)


setup(ext_modules=[Extension("fleetbrain.robot", [], optional=True)],
      cmdclass={"build_ext": CmakeBuild})

# NumPy 2, wheels and cross builds

**NumPy 2.** pybind11 2.10 reads the item size from NumPy 1's private dtype structure. Under NumPy 2 it
reads 0, so a new array has a stride of 0 and every element is the first. The options were explicit strides
(fixes this call and leaves `nbytes` and the next use wrong), a newer pybind11 (not in Debian 12), or no
`pybind11/numpy.h`. The last was chosen: `numpy.asarray` and the buffer protocol are public, so one binary
serves both versions. `test_array_conversion.py` fails on the released module under NumPy 2, and passes now.

**Wheels.** scikit-build-core is not in Debian 12, so `setup.py` calls CMake. `pip install './python[policy]'`
is documented for GPU hosts that may have no compiler, so a failed build must not fail the installation. It
installs a `robot.py` that raises the build's error instead.

**aarch64.** conda-forge's index had no protobuf 3.21 for Arm, and `dpkg --add-architecture` changes the
host. The script downloads Debian's arm64 packages with a private apt state and unpacks them. All 119 SDK
tests passed under qemu at the first attempt. qemu on an x86 host does not reproduce Arm's weaker memory order.

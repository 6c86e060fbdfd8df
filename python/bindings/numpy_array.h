#pragma once

#include <pybind11/pybind11.h>

#include <span>
#include <string>
#include <string_view>

namespace fleetbrain {

// A C-contiguous NumPy array, accessed through NumPy's Python interface and the buffer protocol, so
// that one build of the module works with every NumPy version. Do not use <pybind11/numpy.h>:
// before pybind11 2.12 it reads NumPy 1's private structures, and computes strides of 0 under
// NumPy 2. Every function requires the GIL.
class NumpyArray {
 public:
  // Converts `value` as numpy.asarray does. A `dtype` of None keeps the element type.
  NumpyArray(pybind11::handle value, pybind11::handle dtype);
  NumpyArray(const NumpyArray&) = delete;
  NumpyArray& operator=(const NumpyArray&) = delete;
  ~NumpyArray() { PyBuffer_Release(&buffer_); }

  static NumpyArray convert_to_float64(pybind11::handle value);

  // Returns the array interface's type string, such as "<f8".
  [[nodiscard]] std::string get_type_string() const;
  [[nodiscard]] std::string format_shape() const;
  [[nodiscard]] std::span<const Py_ssize_t> get_shape() const;
  [[nodiscard]] std::string_view get_bytes() const;
  // Requires the element type float64.
  [[nodiscard]] std::span<const double> get_values() const;

 private:
  pybind11::object array_;
  Py_buffer buffer_{};
};

// Returns a new one-dimensional float64 array.
pybind11::object create_numpy_array(std::span<const double> values);

}  // namespace fleetbrain

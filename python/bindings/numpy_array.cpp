#include "numpy_array.h"

#include <algorithm>

#include "interpreter_exit.h"

namespace fleetbrain {
namespace {

namespace py = pybind11;

// Caches numpy.`name` in `function` for the life of the process. The GIL guards the cache: a static
// initializer could deadlock, because an import releases the GIL.
py::handle get_numpy_function(const char* name, py::handle& function) {
  if (!function) {
    function = py::object(py::module_::import("numpy").attr(name)).release();
  }
  return function;
}

}  // namespace

NumpyArray::NumpyArray(py::handle value, py::handle dtype) {
  static py::handle asarray;
  array_ = call_python_function(get_numpy_function("asarray", asarray), value, dtype, "C");
  if (PyObject_GetBuffer(array_.ptr(), &buffer_, PyBUF_ND) != 0) {
    throw py::error_already_set();
  }
}

NumpyArray NumpyArray::convert_to_float64(py::handle value) {
  return {value, py::type::of(py::float_())};
}

std::string NumpyArray::get_type_string() const {
  return array_.attr("dtype").attr("str").cast<std::string>();
}

std::string NumpyArray::format_shape() const { return py::str(array_.attr("shape")); }

std::span<const Py_ssize_t> NumpyArray::get_shape() const {
  return {buffer_.shape, static_cast<std::size_t>(buffer_.ndim)};
}

std::string_view NumpyArray::get_bytes() const {
  return {static_cast<const char*>(buffer_.buf), static_cast<std::size_t>(buffer_.len)};
}

std::span<const double> NumpyArray::get_values() const {
  return {static_cast<const double*>(buffer_.buf), get_bytes().size() / sizeof(double)};
}

py::object create_numpy_array(std::span<const double> values) {
  static py::handle empty;
  py::object array = get_numpy_function("empty", empty)(values.size());
  Py_buffer buffer;
  if (PyObject_GetBuffer(array.ptr(), &buffer, PyBUF_WRITABLE) != 0) {
    throw py::error_already_set();
  }
  std::ranges::copy(values, static_cast<double*>(buffer.buf));
  PyBuffer_Release(&buffer);
  return array;
}

}  // namespace fleetbrain

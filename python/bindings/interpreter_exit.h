#pragma once

#include <cxxabi.h>
#include <pybind11/pybind11.h>
#include <unistd.h>

// Before Python 3.14, a finalizing interpreter calls pthread_exit on a daemon thread that takes the
// GIL. That unwinding aborts at a noexcept function, and runs destructors without the GIL. These
// functions block such a thread until the process exits, as Python 3.14 does.
namespace fleetbrain {

auto call_without_thread_exit(const auto& function) {
  try {
    return function();
  } catch (abi::__forced_unwind&) {
    while (true) {
      pause();
    }
  }
}

// `function` must not throw.
void call_without_gil(const auto& function) {
  PyThreadState* state = PyEval_SaveThread();
  function();
  call_without_thread_exit([state] { PyEval_RestoreThread(state); });
}

// For a Python function that can release the GIL.
pybind11::object call_python_function(pybind11::handle function, const auto&... arguments) {
  const pybind11::tuple argument_tuple = pybind11::make_tuple(arguments...);
  PyObject* result = call_without_thread_exit(
      [&] { return PyObject_CallObject(function.ptr(), argument_tuple.ptr()); });
  if (result == nullptr) {
    throw pybind11::error_already_set();
  }
  return pybind11::reinterpret_steal<pybind11::object>(result);
}

}  // namespace fleetbrain

// Giving up and taking the GIL.
//
// Once Python is exiting, it ends a daemon thread that asks for the GIL by unwinding its stack. With
// pybind11's guards that starts inside a destructor and aborts the program. Here such a thread sleeps
// instead.
#pragma once

#include <cxxabi.h>
#include <pybind11/pybind11.h>
#include <unistd.h>

#include <memory>
#include <optional>

namespace kestrel::python {

template <class Call>
void sleeping_if_ended(const Call& call) {
  try {
    call();
  } catch (const abi::__forced_unwind&) {
    for (;;) pause();
  }
}

template <class Call>
auto without_gil(const Call& call) {
  const auto retake = [](PyThreadState* state) {
    sleeping_if_ended([state] { PyEval_RestoreThread(state); });
  };
  const std::unique_ptr<PyThreadState, decltype(retake)> released(PyEval_SaveThread(), retake);
  return call();
}

template <class Call>
void with_gil(const Call& call) {
  std::optional<pybind11::gil_scoped_acquire> acquired;
  sleeping_if_ended([&] {
    acquired.emplace();
    call();
  });
}

}  // namespace kestrel::python

// The module kestrel._native. kestrel/terminal.py gives it its defaults and its documentation.
#include <mutex>

#include "to_python.h"

namespace kestrel::python {
namespace {

Wait make_wait(double timeout, const std::stop_source* cancel, py::object on_progress) {
  Wait wait(std::chrono::duration<double>(timeout),
            cancel == nullptr ? std::stop_token() : cancel->get_token());
  wait.on_progress = [tell = hold(std::move(on_progress))](const Progress& progress) {
    with_gil([&] {
      run_signal_handlers();
      if (tell.get() != Py_None) hold(call(tell.get(), to_python(progress)));
    });
  };
  return wait;
}

/// Python may keep it for longer than the transaction lasts, and another thread may be reading as that ends.
class TransactionHandle {
 public:
  explicit TransactionHandle(Transaction& transaction) : transaction_(&transaction) {}

  [[nodiscard]] py::object read(const Request& request) {
    Answer answer;
    try {
      without_gil([&] {
        const std::lock_guard lock(mutex_);
        if (transaction_ == nullptr) throw Refused("a transaction can be read only inside its function");
        answer = transaction_->read(request);
      });
    } catch (const std::exception&) {
      throw;
    } catch (...) {  // A miss.
      PyErr_SetNone(class_named("Miss").ptr());
      throw PythonError();
    }
    return to_python(answer);
  }

  /// Call without the GIL.
  void expire() {
    const std::lock_guard lock(mutex_);
    transaction_ = nullptr;
  }

 private:
  std::mutex mutex_;
  Transaction* transaction_;
};

/// Ctrl-C may come once a piece has been taken and before the caller has it. So the caller asks for each by
/// its number, and the last can be asked for again.
class NumberedScan {
 public:
  explicit NumberedScan(Scan scan) : scan_(std::move(scan)) {}

  py::object piece(std::size_t number, const Wait& wait) {
    return to_python(*without_gil([&] {
      const std::lock_guard lock(mutex_);
      for (; taken_ <= number; ++taken_) last_ = std::make_shared<std::optional<Answer>>(scan_.next(wait));
      return last_;
    }));
  }

 private:
  std::mutex mutex_;
  Scan scan_;
  std::size_t taken_ = 0;
  std::shared_ptr<const std::optional<Answer>> last_;
};

template <class Reader>
std::unique_ptr<NumberedScan> scan_all(Reader& reader, const Request& request) {
  return std::make_unique<NumberedScan>(reader.scan_all(request));
}

py::object transact(Terminal& terminal, const py::function& function, const Wait& wait) {
  Held result;
  const auto run = [&](Transaction& transaction) {
    const auto handle = std::make_shared<TransactionHandle>(transaction);
    const std::shared_ptr<void> expiry(handle.get(), [](TransactionHandle* used) { used->expire(); });
    with_gil([&] { result = hold(call(function, handle)); });
  };
  const Stamp stamp = without_gil([&] { return terminal.transact(run, wait); });
  return made_by(PyTuple_Pack, Py_ssize_t{2}, result.get(), to_python(stamp).ptr());
}

py::object with_snapshot(Terminal& terminal, const py::function& function, const Wait& wait,
                         double retry_for) {
  const Wait retries{std::chrono::duration<double>(retry_for)};
  Held result;
  const auto run = [&](const Snapshot& snapshot) {
    with_gil([&] {
      try {
        result = hold(call(function, Snapshot(snapshot)));
      } catch (const PythonError& error) {
        const bool aborted =
            PyErr_GivenExceptionMatches(error.value().ptr(), class_named("Aborted").ptr()) != 0;
        if (aborted && Wait::Clock::now() < retries.deadline) throw to_aborted(error.value());
        throw;
      }
    });
  };
  without_gil([&] { terminal.with_snapshot(run, wait); });
  return py::reinterpret_borrow<py::object>(result.get());
}

std::unique_ptr<Terminal> open_terminal(const std::string& file,
                                        const std::optional<std::string>& state_folder,
                                        std::optional<std::size_t> cache_bytes, bool trusts_clock) {
  return without_gil([&] {
    return std::make_unique<Terminal>(
        file, TerminalOptions{
                  .state_folder = state_folder, .cache_bytes = cache_bytes, .trusts_clock = trusts_clock});
  });
}

Snapshot pin(Terminal& terminal, std::optional<std::int64_t> time) {
  return time ? terminal.pin(Timestamp(std::chrono::nanoseconds(*time))) : terminal.pin();
}

/// A method that runs without the GIL, and whose result is then converted.
template <class Owner, class... Arguments>
auto blocking(auto method) {
  return [method](Owner& owner, const Arguments&... arguments) {
    return to_python(without_gil([&] { return (owner.*method)(arguments...); }));
  };
}

void define(py::module_& module) {
  using Names = std::vector<std::string>;
  py::register_local_exception_translator(translate_error);
  py::class_<std::stop_source>(module, "Canceller", py::module_local(),
                               "Cancels the calls that were given it, from any thread.")
      .def(py::init())
      .def("cancel", [](std::stop_source& source) { source.request_stop(); });
  py::class_<Wait>(module, "Wait").def(py::init(&make_wait));
  py::class_<Request>(module, "Request")
      .def(py::init<Names, std::optional<Names>, std::optional<std::string>, std::size_t, std::string,
                    std::string, std::string>());
  py::class_<TransactionHandle, std::shared_ptr<TransactionHandle>>(module, "Transaction")
      .def("read", &TransactionHandle::read);
  py::class_<NumberedScan>(module, "Scan").def("piece", &NumberedScan::piece);
  py::class_<Snapshot>(module, "Snapshot")
      .def("read", blocking<Snapshot, Request, Wait>(&Snapshot::read))
      .def("scan_all", &scan_all<Snapshot>);
  py::class_<Watch>(module, "Watch")
      .def("read", blocking<Watch, Wait>(&Watch::read))
      .def("next", blocking<Watch, Wait>(&Watch::next))
      .def("start_over", &Watch::start_over);
  py::class_<Terminal>(module, "Terminal")
      .def(py::init(&open_terminal))
      .def("read", blocking<Terminal, Request, Wait>(&Terminal::read))
      .def("scan_all", &scan_all<Terminal>)
      .def("transact", &transact)
      .def("watch",
           [](Terminal& terminal, const Request& request, bool changes) {
             return without_gil(
                 [&] { return terminal.watch(request, changes ? Delivery::kChanges : Delivery::kWhole); });
           })
      .def("pin", &pin)
      .def("with_snapshot", &with_snapshot)
      .def("fields", blocking<Terminal, Wait>(&Terminal::feed))
      .def("status", blocking<Terminal>(&Terminal::status))
      .def("close", [](Terminal& terminal) { without_gil([&] { terminal.close(); }); });
}

}  // namespace
}  // namespace kestrel::python

PYBIND11_MODULE(_native, module) { kestrel::python::define(module); }

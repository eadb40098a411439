// What becomes of an exception that no thread of a server catches.
#pragma once

namespace kestrel::node {

/// From now on it is logged with its thread's name, and the process exits at once with status 1, so that
/// another server takes over. An orderly stop would wait for the thread that has failed, while the others
/// went on saying that the server is well.
void exit_on_uncaught_failure();

}  // namespace kestrel::node

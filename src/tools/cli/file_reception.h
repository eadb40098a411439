// The daemon's receiver of files while it runs, and its lines in the log.
#pragma once

#include <set>

#include "terminal/http/file_routes.h"

namespace kestrel::cli {

/// It must live within the life of the terminal that holds the state folder.
class FileReception {
 public:
  explicit FileReception(inbox::FileReceiver& receiver) : receiver_(receiver), routes_(receiver) {
    receiver_.start();
  }
  FileReception(const FileReception&) = delete;
  FileReception& operator=(const FileReception&) = delete;
  ~FileReception() { receiver_.stop(); }

  http::FileRoutes* routes() { return &routes_; }
  void log_changes();

 private:
  inbox::FileReceiver& receiver_;
  http::FileRoutes routes_;
  std::set<std::string> logged_;
  std::string problem_ = inbox::FileReceiver::Status().problem;
};

}  // namespace kestrel::cli

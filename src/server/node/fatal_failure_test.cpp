#include "server/node/fatal_failure.h"

#include <gtest/gtest.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <thread>

namespace kestrel::node {
namespace {

void fail_on_a_thread() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("test"));
  exit_on_uncaught_failure();
  std::thread([] {
    pthread_setname_np(pthread_self(), "kestrel-packets");
    throw std::length_error("a page is too long");
  }).join();
}

TEST(FatalFailureDeathTest, NamesItsThreadAndCauseAndEndsTheProcess) {
  EXPECT_EXIT(fail_on_a_thread(), testing::ExitedWithCode(1), "kestrel-packets failed: a page is too long");
}

}  // namespace
}  // namespace kestrel::node

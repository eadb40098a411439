# Builds as part of the project, or by itself against an installed library.
cmake_minimum_required(VERSION 3.25)
if(CMAKE_SOURCE_DIR STREQUAL CMAKE_CURRENT_SOURCE_DIR)
  project(kestrel_examples C CXX)
  find_package(kestrel REQUIRED)
endif()

set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
foreach(example read_prices follow_and_pin watch_prices time_reads scan_market)
  add_executable(${example} ${example}.cpp)
  target_link_libraries(${example} kestrel::kestrel)
endforeach()
add_executable(poll_prices poll_prices.c)
target_link_libraries(poll_prices kestrel::c)

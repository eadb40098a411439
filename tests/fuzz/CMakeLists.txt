# Each *_fuzzer.cpp is one libFuzzer program in the build that `make fuzz` makes. Other builds only compile them.
set(KESTREL_FUZZ_RUNS 20000 CACHE STRING "How many inputs each fuzzer tries under ctest")
add_custom_target(fuzzers)
add_library(kestrel_fuzz OBJECT fuzz_target.cpp sample_feed.cpp)
target_include_directories(kestrel_fuzz PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(kestrel_fuzz PUBLIC
  kestrel_broadcast kestrel_csv kestrel_runtime kestrel_resp kestrel_sequencer kestrel_settings GTest::gtest)

file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cpp)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  if(KESTREL_SANITIZE MATCHES fuzzer)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    kestrel_long_test(${name} ${CMAKE_CURRENT_SOURCE_DIR}/run $<TARGET_FILE:${name}> -seed=1 -runs=${KESTREL_FUZZ_RUNS})
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_link_libraries(${name} kestrel_fuzz)
  add_dependencies(fuzzers ${name})
endforeach()
# Linking its part would have the fuzzers' build compile nearly the whole server.
target_sources(text_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/src/tools/admin/settings_text.cpp)
target_include_directories(text_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/src)

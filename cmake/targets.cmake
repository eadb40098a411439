set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2")

set(KESTREL_SLOT bash ${CMAKE_CURRENT_LIST_DIR}/slot)
set(CMAKE_CXX_COMPILER_LAUNCHER ${KESTREL_SLOT})
find_program(CCACHE ccache)
if(CCACHE)
  list(APPEND CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} ${CCACHE})
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
if(NOT KESTREL_TERMINAL_ONLY)
  find_package(GTest REQUIRED)
endif()

add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers -fno-semantic-interposition)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 raises these falsely inside std::string and std::variant.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
  if(CMAKE_UNITY_BUILD)
    add_compile_options(-w)  # Joining raises false ones, and the build by file shows the true ones.
  endif()
endif()
if(NOT CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  # As on x86, where the air is coded: no product is fused with a sum, and a plain char has a sign.
  add_compile_options(-ffp-contract=off -fsigned-char)
endif()
# A joined source names its files by absolute paths, which would otherwise keep checkouts from sharing ccache.
add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
add_link_options(-fuse-ld=mold -Wl,--as-needed)

set(KESTREL_SANITIZE "" CACHE STRING "What to give -fsanitize, such as address,undefined or thread")
if(KESTREL_SANITIZE)
  add_compile_options(-g1 -fsanitize=${KESTREL_SANITIZE} -fno-sanitize-recover=all)
  # Otherwise the tables of lines would name this checkout, and no other could share its ccache.
  add_compile_options(-fdebug-prefix-map=${PROJECT_BINARY_DIR}=.)
  add_link_options(-fsanitize=${KESTREL_SANITIZE})
endif()
# A trap gives only the stack. Turn this on to learn the check and its values, for two fifths more time
# (journal/ci-stages.md).
option(KESTREL_EXPLAIN_UNDEFINED "Have UndefinedBehaviorSanitizer say what it found" OFF)
if(KESTREL_SANITIZE MATCHES "undefined" AND NOT KESTREL_EXPLAIN_UNDEFINED)
  add_compile_options(-fsanitize-trap=undefined -fno-sanitize-trap=vptr,function)
endif()

include(${CMAKE_CURRENT_LIST_DIR}/layers.cmake)

# Every part under src/, for the program that holds them all.
add_library(kestrel_parts INTERFACE)
if(NOT KESTREL_TERMINAL_ONLY)
  add_custom_target(tests)
  add_custom_target(programs)
  add_custom_target(protocols)  # The generated headers, which are all that clang-tidy needs of a build.
endif()

# Adds to the target `programs` all that the end-to-end tests can run or load, from this folder down.
function(kestrel_collect_programs folder)
  get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
  foreach(target IN LISTS targets)
    get_target_property(type ${target} TYPE)
    if(type MATCHES "EXECUTABLE|SHARED|MODULE" AND NOT target MATCHES "_test$")
      add_dependencies(programs ${target})
    endif()
  endforeach()
  get_directory_property(folders DIRECTORY ${folder} SUBDIRECTORIES)
  foreach(each IN LISTS folders)
    kestrel_collect_programs(${each})
  endforeach()
endfunction()

# Writes a file for the target to include, which has {"name", "text"} for each of the files that follow.
function(kestrel_embed target output)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${ARGN})
  foreach(path IN LISTS ARGN)
    cmake_path(GET path FILENAME name)
    file(READ ${path} text)
    string(APPEND embedded_files "{\"${name}\", R\"embedded(${text})embedded\"},\n")
  endforeach()
  file(CONFIGURE OUTPUT ${output} CONTENT "@embedded_files@" @ONLY)
  target_include_directories(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endfunction()

# Gives ctest a command to run, with a timeout that allows for the sanitizers on two cores.
# That starts once the command has a slot. The second one is for a command whose children outlive it.
function(kestrel_test name)
  add_test(NAME ${name} COMMAND ${KESTREL_SLOT} timeout --foreground --verbose --signal=KILL 1200 ${ARGN})
  set_tests_properties(${name} PROPERTIES TIMEOUT 3600)
  if("$ENV{CI}" STREQUAL "true")
    set_tests_properties(${name} PROPERTIES FAIL_REGULAR_EXPRESSION "\\[  SKIPPED \\];YOU HAVE [0-9]+ DISABLED")
  endif()
endfunction()

# The same for a long command. It starts before the others.
function(kestrel_long_test name)
  kestrel_test(${name} ${ARGN})
  set_tests_properties(${name} PROPERTIES COST 100 LABELS long)
endfunction()

# Compiles the target's sources several at a time, so that their headers are parsed once. The libraries under
# src/ stay by file, so that a missing include shows.
option(KESTREL_JOIN_SOURCES "Join the sources of the tests, the lab and the commands" ON)
function(kestrel_join_sources target)
  if(KESTREL_JOIN_SOURCES)
    set_target_properties(${target} PROPERTIES UNITY_BUILD ON)
  endif()
endfunction()

# The tests of these start real servers, sockets or terminals, so a busy machine could fail them.
set(KESTREL_REAL_TIME_PARTS cluster resp runtime sharing)
# Those of this one mostly wait for etcd, so they are divided among so many runs.
set(KESTREL_REAL_TIME_SHARDS_cluster 12)

# Builds the current folder as the library kestrel_<name>, and its *_test.cpp files as the test <name>_test.
# LINKS names CMake targets, PACKAGES names pkg-config modules, and TEST_LINKS what the tests alone need.
# TEST_SHARDS divides a long test program in simulated time among that many runs, which then go side by side.
function(kestrel_part name)
  cmake_parse_arguments(part "" "TEST_SHARDS" "LINKS;PACKAGES;TEST_LINKS" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB tests CONFIGURE_DEPENDS *_test.cpp)
  list(FILTER sources EXCLUDE REGEX "(_test|main)\\.cpp$")
  if(sources)
    add_library(kestrel_${name} STATIC ${sources})
    set(scope PUBLIC)
    if(CMAKE_CURRENT_SOURCE_DIR MATCHES "^${PROJECT_SOURCE_DIR}/lab/")
      kestrel_join_sources(kestrel_${name})
    endif()
  else()
    add_library(kestrel_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  if(part_PACKAGES)
    pkg_check_modules(${name}_packages REQUIRED IMPORTED_TARGET GLOBAL ${part_PACKAGES})
    list(APPEND part_LINKS PkgConfig::${name}_packages)
  endif()
  kestrel_layer(${name} ${scope})
  target_link_libraries(kestrel_${name} ${scope} ${part_LINKS} Threads::Threads)
  if(CMAKE_CURRENT_SOURCE_DIR MATCHES "^${PROJECT_SOURCE_DIR}/src/")
    target_link_libraries(kestrel_parts INTERFACE kestrel_${name})
  endif()
  if(tests AND NOT KESTREL_TERMINAL_ONLY)
    add_executable(${name}_test ${tests})
    kestrel_join_sources(${name}_test)
    target_link_libraries(${name}_test kestrel_${name} ${part_TEST_LINKS} GTest::gmock GTest::gtest_main)
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/support)
    set(shards ${part_TEST_SHARDS} ${KESTREL_REAL_TIME_SHARDS_${name}})
    set(runs)
    if(shards)
      foreach(number RANGE 1 ${shards})
        math(EXPR index "${number} - 1")
        kestrel_long_test(${name}_${number} $<TARGET_FILE:${name}_test>)
        set_tests_properties(${name}_${number} PROPERTIES
          ENVIRONMENT "GTEST_TOTAL_SHARDS=${shards};GTEST_SHARD_INDEX=${index}")
        list(APPEND runs ${name}_${number})
      endforeach()
    else()
      kestrel_test(${name} $<TARGET_FILE:${name}_test>)
      set(runs ${name})
    endif()
    if(name IN_LIST KESTREL_REAL_TIME_PARTS)
      set_tests_properties(${runs} PROPERTIES LABELS real_time)
    endif()
    add_dependencies(tests ${name}_test)
  endif()
endfunction()

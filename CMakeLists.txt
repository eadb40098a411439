cmake_minimum_required(VERSION 3.25)
project(kestrel VERSION 0.4.0 LANGUAGES C CXX)

# Inside another project, as with FetchContent, only the terminal library is wanted: no server, no tests.
string(COMPARE NOTEQUAL ${CMAKE_SOURCE_DIR} ${PROJECT_SOURCE_DIR} embedded)
option(KESTREL_TERMINAL_ONLY "Build only the terminal library" ${embedded})

include(cmake/targets.cmake)
enable_testing()

# Each folder with a CMakeLists.txt is one part. docs/architecture.md shows how they depend on each other.
if(KESTREL_TERMINAL_ONLY)
  file(GLOB parts CONFIGURE_DEPENDS src/base/*/CMakeLists.txt src/format/*/CMakeLists.txt src/terminal/*/CMakeLists.txt)
  list(FILTER parts EXCLUDE REGEX "/(csv|page_training|valuation|http)/CMakeLists.txt$")
  list(APPEND parts library/CMakeLists.txt)
  if(NOT embedded)
    list(APPEND parts python/CMakeLists.txt)
  endif()
else()
  file(GLOB parts CONFIGURE_DEPENDS src/*/*/CMakeLists.txt */CMakeLists.txt tests/*/CMakeLists.txt)
  list(FILTER parts EXCLUDE REGEX "^${PROJECT_SOURCE_DIR}/build")
endif()
foreach(part IN LISTS parts)
  cmake_path(GET part PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
kestrel_check_layers()

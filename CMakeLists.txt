cmake_minimum_required(VERSION 3.25)
project(kestrel VERSION 0.1.0 LANGUAGES C CXX)

# Inside another project, as with FetchContent, only the terminal library is wanted: no server, no tests.
string(COMPARE NOTEQUAL ${CMAKE_SOURCE_DIR} ${PROJECT_SOURCE_DIR} embedded)
option(KESTREL_TERMINAL_ONLY "Build only the terminal library" ${embedded})

include(cmake/targets.cmake)
enable_testing()

# Each folder with a CMakeLists.txt is one part. docs/architecture.md shows how they depend on each other.
file(GLOB parts CONFIGURE_DEPENDS src/*/CMakeLists.txt */CMakeLists.txt)
list(FILTER parts EXCLUDE REGEX "^${PROJECT_SOURCE_DIR}/build")
if(KESTREL_TERMINAL_ONLY)
  set(wanted "src/(record|os|codec|page_logs|wire|config|terminal|client)|library")
  if(NOT embedded)
    string(APPEND wanted "|python")
  endif()
  list(FILTER parts INCLUDE REGEX "/(${wanted})/CMakeLists.txt$")
endif()
foreach(part IN LISTS parts)
  cmake_path(GET part PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

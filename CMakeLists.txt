cmake_minimum_required(VERSION 3.25)
project(kestrel VERSION 0.1.0 LANGUAGES C CXX)

include(cmake/targets.cmake)
enable_testing()

# Each folder with a CMakeLists.txt is one part. docs/architecture.md shows how they depend on each other.
file(GLOB parts CONFIGURE_DEPENDS src/*/CMakeLists.txt */CMakeLists.txt)
list(FILTER parts EXCLUDE REGEX "^${PROJECT_SOURCE_DIR}/build")
foreach(part IN LISTS parts)
  cmake_path(GET part PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

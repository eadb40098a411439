# Each folder here is one part. A folder NAME with a command.cpp adds subcommands to kestrel-lab: it builds
# the library kestrel_NAME, and registers them as command.h describes.
add_executable(kestrel-lab main.cpp)
target_include_directories(kestrel-lab PRIVATE ${PROJECT_SOURCE_DIR})
include_directories(${PROJECT_SOURCE_DIR})

file(GLOB lab_parts CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(part IN LISTS lab_parts)
  cmake_path(GET part PARENT_PATH folder)
  cmake_path(GET folder FILENAME name)
  add_subdirectory(${folder})
  if(EXISTS ${folder}/command.cpp)
    target_link_libraries(kestrel-lab kestrel_${name})
    set_property(TARGET kestrel-lab PROPERTY LINK_LIBRARY_OVERRIDE_kestrel_${name} WHOLE_ARCHIVE)
  endif()
endforeach()

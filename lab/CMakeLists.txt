# Each folder with a CMakeLists.txt is one part. One with a command.cpp adds subcommands to kestrel-lab, and
# registers them as command.h describes.
add_executable(kestrel-lab main.cpp)
target_include_directories(kestrel-lab PRIVATE ${PROJECT_SOURCE_DIR})
include_directories(${PROJECT_SOURCE_DIR})

file(GLOB lab_parts CONFIGURE_DEPENDS */CMakeLists.txt */*/CMakeLists.txt)
foreach(part IN LISTS lab_parts)
  cmake_path(GET part PARENT_PATH folder)
  add_subdirectory(${folder})
  if(EXISTS ${folder}/command.cpp)
    get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
    list(GET targets 0 library)
    target_link_libraries(kestrel-lab ${library})
    set_property(TARGET kestrel-lab PROPERTY LINK_LIBRARY_OVERRIDE_${library} WHOLE_ARCHIVE)
  endif()
endforeach()

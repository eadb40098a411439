# Builds the package in <build>/python, from where it can be imported as it is.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The Python that the package is for")
set(need QUIET)  # `make` needs neither. `make package` installs them.
if(KESTREL_TERMINAL_ONLY)
  set(need REQUIRED)
endif()
find_package(Python 3.9 ${need} COMPONENTS Interpreter Development.Module)
if(Python_FOUND)
  find_package(pybind11 CONFIG ${need})
endif()
if(NOT pybind11_FOUND)
  return()
endif()

Python_add_library(kestrel_python MODULE WITH_SOABI native.cpp to_python.cpp)
target_link_libraries(kestrel_python PRIVATE kestrel_bindings pybind11::headers)
target_link_options(kestrel_python PRIVATE -Wl,--exclude-libs,ALL)
set_target_properties(kestrel_python PROPERTIES
  OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/kestrel CXX_VISIBILITY_PRESET hidden)

file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} kestrel/*.py kestrel/*.pyi kestrel/py.typed)
foreach(module IN LISTS modules)
  configure_file(${module} ${module} COPYONLY)
endforeach()
